# Every promise, and how it is checked

This lists what the brief (B), the rules on robustness (U), [the contract](../docs/integration.md) (C) and the other guides (D) promise.
A broken promise is a bug, even where a guide admits it. No row may be weakened or removed to make it pass.

Names in *italics* are rows of [the checker's](../internal/trial/README.md#the-checker) report. [The journal](promise-runs.md) has every run and its results,
and [the limits](../docs/limits.md) are the cases that are still broken.

## Broken today

Each bug is described in the limits, or in [the known issues](../README.md#known-issues).

| promise | broken by |
| --- | --- |
| B4, D79 | K-11, S-335, S-723 |
| B7, D2 | K-37 |
| B8, C11, D4 | K-31, K-36 |
| B9, C8, C10 | K-5, K-35 |
| B10 | K-40 |
| B11, B13, D44, D80 | T-111, T-240, T-27, K-8, K-10, T-441, K-49, K-50, E-23 |
| B14 | K-26 |
| U6 | K-4 |
| U7, D59 | K-23, K-25, K-27, K-29, P-5 |
| C6, D54 | S-244 |
| C6a, D54a | those, and K-11 |
| C7, C24, D12, D84 | K-58, W-49, W-59 |
| C9a | K-8: such a track is only `unconfirmed` |
| C34 | K-12, K-13, K-57, T-60, T-91, T-130, T-246, T-346, T-455, T-530 |
| C41, D6 | K-62 |
| D13 | A-6 |
| D14, D68 | E-9, A-25 |
| D20 | W-479 |
| D22 | S-300 |
| D35 | H-12 |
| D37 | A-104 |
| D40, D65 | K-16, K-17, W-58, T-472, E-487, T-531, E-623, E-621, E-796, W-830, W-871, W-891, W-841 |
| D43 | E-489 |
| D49 | K-39 |
| D67 | P-200 |
| D74 | P-202, from round trips of 1 s |
| D108 | L-960 |

No one row covers H-16, K-30, K-41, K-60, K-61 or L-3.

## The brief

| id | promise | how it is checked |
| --- | --- | --- |
| B1 | No report is acknowledged until most of its replicas have it durably in their logs. | *nothing is acknowledged without a majority* |
| B2 | Once acknowledged, a report outlives the crash of any minority. | *no acknowledged report is lost* |
| B3 | However often a report is sent or replayed, it counts once at most. | *no report counts twice* |
| B4 | A region's picture for a time follows from the accepted reports alone. | *finals equal an offline recomputation* |
| B5 | All replicas serve the same versions. | *a version has one content everywhere* |
| B6 | The versions that a console sees only rise. | *no console goes back* |
| B7 | With nothing failing, the picture for t is out by t + 2 s. | *worst picture* and *seconds skipped*, at the design load |
| B8 | The same holds with one node of three failed. | the same, under single faults |
| B9 | A report that is up to 10 s late brings a newer revision. | *each revision holds what was acknowledged*, *no revision leaves a label out*, *an accepted broadcast is shown* |
| B10 | A report later than that is refused, logged, and never merged. | *no refused report is merged*, *each verdict is deserved* |
| B11 | Against simulated truth, the stated uncertainty is statistically consistent. | *the uncertainty is consistent*; `coastpic score` on every scenario |
| B12 | It is never less than the conservative rule allows. | *no track is below the floor* |
| B13 | Relaying between sites does not shrink it. | B11 and B12 on `echo`; `coastpic score` with multiplying loops on a sparse coast |
| B14 | A strait of 3,000 vessels whose reports come late swamps nothing. | the strait's deadlines, at the design load |
| B15 | It carries 240 sites, 120,000 reports a second that are up to 8 s late, and 400 consoles. | ten minutes of that load: D2 holds, and memory is level |

## Robustness

| id | promise | how it is checked |
| --- | --- | --- |
| U1 | A killed node can cost time, and never a right answer. | every row of safety, while leaders and followers are killed |
| U2 | So can a paused one. | the same under SIGSTOP; ask for `latest` as it wakes |
| U3 | So can one that is cut off. | the same, with links cut both ways and one way |
| U4 | A node whose disk is empty catches up before it votes or answers. | compare its answers with its peers' |
| U5 | One whose disk is old does too. | put an older copy back, with a reboot and without |
| U6 | What was confirmed as saved is never lost. | B2 and C21; also credentials and history, few open files, `admit`, and a changed coast file |
| U7 | The cluster works on when machines fail, and comes back unaided from an outage. | *every node recovers*; ten outages under `--hard`, with bounded memory |
| U8 | It does not wait for data that can be recomputed. | damage checkpoints, bookmarks and unsealed tracks |

## The contract

| id | promise | how it is checked |
| --- | --- | --- |
| C1 | Every report has one verdict, the counts add up, `refused` has the rest, and the status is 503 exactly if one is `retry`. | B10, also under overload |
| C2 | For two minutes or more, every node calls a repeat of an accepted report `duplicate`. | resend for up to 100 s, through restarts |
| C3 | A repeat whose values differ is a `conflict`, and the first stands. | resend with altered values, and read the export |
| C4 | A report is `late` if the log's clock has it over 10,000 ms after `time_ms`, whatever a single node's clock says. | B10, while a clock is stepped |
| C5 | A bad report spoils no other in its scan, and a wrong optional field loses no report. | post each kind of bad report among sound ones |
| C6 | Put together, one second's pictures show every vessel once, or else say `border` or `unheard`. | *a revision shows each id once*, *each vessel once*, *no revision leaves a label out*, and the counted rows |
| C6a | They show every vessel once, whatever they say. | the counted rows on crossings |
| C7 | A vessel keeps its id. That changes only in its first 15 s, or by a merge or split, and `was` then has the former. | *an id stays, or is listed in was*, also across outages |
| C8 | `sources` has each label's newest report, with weights that sum to 1. | B9's first two rows, and B12's |
| C9 | A track is `disputed` if its sources disagree, or if radars that should see it do not. A radar counts only [where it has reported vessels](../docs/fusion.md#what-cannot-be-detected). | stage each case offline |
| C9a | It is `disputed` even if those radars have reported no vessel there. | the same |
| C10 | All that was acknowledged before t is taken into revision 0 of t. | B9's first row, and *the log's clock is not ahead of most nodes'* |
| C11 | What is accepted later is in a newer revision within 2 s. | *worst revision* |
| C12 | The final comes by t + 12 s, and stays as it is. | *worst final*, and B5 |
| C13 | Every region has a live picture for every second. | *every second has its revision 0*, *seconds skipped* |
| C14 | While it is kept, a region's version is the same bytes on every replica. | B5, which fetches old ones again |
| C15 | Every node has the same alerts. | *an alert is the same everywhere, and stays* |
| C16 | `GET /v1/alerts?from_ms=` has every alert raised since then. | *a list of alerts has all that were raised*, after ten minutes of the design load |
| C17 | `GET /v1/alerts` has every alert that is not ended, or not acknowledged. | acknowledge none, and see that none leaves |
| C18 | `coastpic fuse` runs the cluster's code, and goes on past a bad line. | fuse recordings with acts, bad lines and times near zero |
| C19 | Every request can be put to any node. | ask each node, after a division and at a gateway too |
| C20 | A token can do only what its role may. | `TestEveryRouteAdmitsOnlyItsRoles` |
| C21 | An operator's or administrator's write is answered when a majority has it, and is kept. | *no confirmed act is lost* |
| C22 | Together the regions' exports have every logged report once, as it was sent. | B2 and B3, on each node |
| C23 | `/readyz` is ok only on a node that has caught up and answers. | then ask for the present and for old history |
| C24 | A note stays with its vessel when the id changes, and a former id finds it. | write notes, and then merge, split and cross a border |
| C25 | A trail has one point a second where the vessel was shown, and lists each hole in `gaps`. | *a trail lists each hole in gaps* |
| C26 | Every vessel that enters a zone raises an alert. | send fast craft, and buoys' MMSIs, through zones |
| C27 | A second that goes without its revision 0 is counted and logged, still has its final and alerts, and every node says "never published". | stop every node, and ask each node |
| C28 | A site is `silent` after 10 s with no scan, and is not `ok` while nothing that it sends counts. | stop a site, or have all its reports refused |
| C29 | `digest` is the SHA-256 of the picture's binary form. | B5 |
| C30 | `existence` is a calibrated probability, and `cov` covers the hull's centre. | `coastpic score` with `+hulls` |
| C31 | A vessel that stops broadcasting is `dark`, and keeps its MMSI and particulars. One MMSI in two places is `mmsi_conflict`. | stage each offline |
| C32 | A report that is malformed, outside the bounds, over 2 s ahead, over its site's limits or quarantined is `invalid`, and a sound one is not. | B10; post each kind |
| C33 | The JSON and binary forms carry the same, and `convert` changes no number. | run plain and binary clients; convert there and back |
| C34 | Every track that is listed is one that an operator should see, and every accepted label is among some picture's sources, but for the four reasons in the contract. | *a vessel with accepted reports is shown*, *no final drops a vessel for a while*; *missed* and *false* in `coastpic score` |
| C35 | A track has its own vessel's `mmsi`, particulars and `seen_ms`, is `unconfirmed` if no radar or camera bears it out, and says how each source was corrected. | *wrong MMSI* in `coastpic score` with `+spoofed`; stage each offline |
| C36 | A stream can be narrowed by region or box, also across the antimeridian, and a slow reader skips to the newest. | `TestASlowReaderSkipsAndSlowsNobody`; watch `antimeridian` |
| C37 | A site's default limits admit 12,000 tracks a scan. A backlog is judged as if it had come on time, and a repeat uses nothing up. | post such scans, late and twice |
| C38 | `fuse` writes revision 0 and the final of every second, one acknowledgement for each line, and each raising and end of an alert. | count them, with silences and bad lines |
| C39 | `up` writes `cluster.json` once the nodes take reports, stops them when it stops, and brings the same cluster back from the same folder. | post at once; stop it, and run it again |
| C40 | A scan may come in parts, in any order, with up to 32,768 tracks and 16 MiB, as gzip or zstd. One that is unusable as a whole gets a 4xx that says why. | post each form, and one too large |
| C41 | A picture that is not yet cut, or no longer kept, is a 404, and `/v1/history` gives the range that is kept. | ask just inside and outside that range |

## The guides

| id | promise | how it is checked |
| --- | --- | --- |
| D1 | A power cut on every node loses no acknowledged report. | `coastpic faults` drops unsynced writes on all nodes |
| D2 | With at most one node failed, a report that is sent within 8 s is accepted. | *sent within 8 s, not accepted* |
| D3 | Three nodes outlast the loss of any one, and five of any two. | `--replicas 5`; leave one dead, and reboot the rest in turn |
| D4 | One wrong clock is harmless, and no leap of a clock deletes history. | step one clock, and then all |
| D5 | A cut-off node does not give an old picture as live. | ask one that is cut off, or just woken, for `latest` |
| D6 | Every kept second can be fetched again, as the bytes that consoles got. | C14, for every kind of revision |
| D7 | An export has all that was acknowledged before it, or it fails. | *an export has all that was acknowledged*; also after a division or an upgrade |
| D8 | A peer repairs damaged history, and the damage stops only its own times. | damage each kind of file, on one node and on all |
| D9 | History is deleted when its retention ends, and not before. | short and long retentions; moved sectors |
| D10 | All but the last 15 s of a backup can be restored. | lose every disk, restore and export |
| D11 | No report is lost by replacing nodes, dividing a sector, or changing the rules or the coast file. | do each under load, and export |
| D12 | Ids, notes and alerts outlast an upgrade. | upgrade under load, with alerts open |
| D13 | Every connected node learns of a changed credential within a second, and a revoked one never comes back. | *a revoked token stays refused*; time the change |
| D14 | A site that floods, or a slow or greedy console, delays nobody else. | flood, and measure the rest |
| D15 | Nobody without a token can stop the service. | hold connections, and flood the sign-in |
| D16 | In overload, acknowledgements, revision 0 and finals go first. | C13, around outages at the design load |
| D17 | After a disk fails, the node serves within seconds, with no command. It is ready only once it has all history. | empty each disk in turn, and export |
| D18 | Every sign-in, refusal, export and change is in the logbook. No flood pushes any out, and no token is in it. | flood it, and read it |
| D19 | Distress raises an alert, which nothing hides or mutes. | *an accepted distress call raises an alert*; late, short and contradicted calls, merges, floods |
| D20 | A merge or split lasts while the sites keep their labels, and every act can be undone. | do each, and read the pictures |
| D21 | Evidence has the area's reports, and `verify --cluster` excludes a forgery. | verify a file with reports removed |
| D22 | Quarantine takes a site's tracks off the picture, and outlasts restarts. | quarantine by a border; restart with another coast file |
| D23 | A feed gives nothing stale as live, and no rounding shrinks an ellipse. | read a feed slowly; stop the cluster |
| D24 | The site agent keeps a scan until it has verdicts, fails over, and does not report a blind sensor as an empty sea. | spoil a node's certificate; feed it noise |
| D25 | The console's badge always tells whether the picture is live. | stop the pictures, or the sites |
| D26 | A row of the checker that examined nothing fails, and `check history` passes no history that lacks first revisions. | `TestARunInWhichNothingHappensFails`, `TestHistoryThatLacksFirstRevisionsFailsUnlessAnOutageIsNamed` |
| D27 | A sector goes on while the others are down. | *a sector that is down makes no other late* |
| D28 | A neighbour takes each report and notice once, and an id is shown by one sector. | C6, with several sectors |
| D29 | The compact stream has the picture's tracks, comes every second even if empty, and resumes with no older version. Its differences restore it exactly. | B5 and B6; the codec's tests |
| D30 | The log is trimmed only behind stretches that a majority has read back, whichever replica encoded them. | `TestTheLogIsTrimmedOnlyBehindAMajority`; kill nodes as stretches close |
| D31 | A full disk only makes writes wait, and history catches up. | `coastpic faults` fills disks |
| D32 | `verify` passes a sound history, and fails one whose pictures or verdicts differ. | verify sound and altered histories, also after an upgrade |
| D33 | After an upgrade, what the older rules showed is served from its stored tracks. | `TestHistoryGoesOnUnderNewRules`; also while history is minutes behind |
| D34 | A step that panics loses no report and is shown as a stall, and `skip` brings the picture back with ids, notes and alerts. | `TestAllSurvivesAnUpgradeOfEveryNodeAtOnceAndThenAStepThatPanics` |
| D35 | A replica that computes another picture than the majority stands down. While two differ and a recorder decides, neither serves. History that only one has computed is `unverified`. | make one miscompute: `TestWhileTwoReplicasDifferNeitherServesAndTheRecorderOutvotesTheOddOne` |
| D36 | A change of sites or limits holds on every node, and outlasts restarts and upgrades. | `TestTheCoastAndItsRulesChangeUnderLoadAndNoPromiseIsBroken` |
| D37 | A retried write with the same `Idempotency-Key` takes effect once. | retry at another node |
| D38 | Nodes admit only peers with a valid certificate, take up a renewed one unrestarted, and serve plain HTTP only on loopback. | `TestCertificatesAreRenewedAndRevokedAndARestoreKeepsThat`; bind another address |
| D39 | Revoking a credential ends its open streams, a token expires, and those signed in carry on while the provider is down. | do each with a stream open |
| D40 | Each kind of alert is raised when [alerts.md](../docs/alerts.md) says, outlasts restarts, and replays. | `coastpic drill` |
| D41 | A new alert sounds once, an emergency every 10 s until acknowledged, and no display setting hides distress or a disputed vessel. | the console's tests in a browser |
| D42 | The console moves to another node when one fails, and its address never holds a token. | the same |
| D43 | A feed invents no MMSI, names a missing region, and keeps a track's number through a change of id or node. | `make check-outputs`; stop a node |
| D44 | A site with an offset, an understated covariance or a hung tracker is corrected or left out, and `min_sigma_m` always holds. | `coastpic score` on the `wrong-` scenarios |
| D45 | A broadcast is shown at once, and so is a call for help from any site. | B9; stage calls |
| D46 | `fuse` writes the same bytes for any number of workers, and fails on a file that it cannot read to the end. | fuse with 1 and 6 workers; cut a file |
| D47 | Crossing from the first version carries every report with its verdict. | `coastpic cross`, restore and export |
| D48 | `admit` loses nothing if the disks are untouched, and a missing node may return afterwards. | lose a node, reboot the rest, admit, and bring it back |
| D49 | Every scenario meets [the limits](../internal/trial/score/README.md#limits) that bind its kind of run, and no error rate grows past [the scoreboard's](../internal/trial/score/README.md#the-scoreboard) limit. | `make trial`, `make scoreboard` |
| D50 | A broadcast that leaps, is unseen or leaves its echo is `disputed`, and its ellipse reaches the vessel. A call for help is never doubted. | `coastpic score` with `+attacked` |
| D51 | What is held against a site outlasts a restart, a division, a skip and an upgrade. | do each on `bay+mixed`, and read `/v1/sites` |
| D52 | An earlier release's disks and backups open whole, after one stop of every node. What cannot be carried is named. A restore keeps sites, zones, notes and alerts. | `internal/trial/released`; kill a loaded cluster before and during the step |
| D53 | Both halves of a division keep ids, repeats, alerts, notes and history, and every node agrees on the borders. | `coastpic faults --divide`; `admit` after one |
| D54 | A vessel that crosses a border keeps its id and is shown once, unless that is flagged. No edit of the coast file moves a border. | the counted rows on crossings |
| D54a | It keeps its id and is shown once, flagged or not. | the same |
| D55 | Zones, notes and sites can be written while another sector is down, and reach it within seconds of its return. Lists name the `missing_sectors`. | write each meanwhile |
| D56 | A site that floods hides only its own alerts, and a list counts those that it dropped. | flood each kind from one site |
| D57 | A node loads no disk of another node or cluster, and nothing damaged or given up is deleted unasked. | `make operations` |
| D58 | `add`, `move`, `rebalance` and `drain` work while sites report, and may be interrupted and run again. | `TestEveryNodeIsReplacedWhileSitesReport`; `make operations` |
| D59 | From 60 s after two long outages of the full coast, pictures come within 2 s and acknowledgements within 1 s, with no node over 4 GiB. | `make outages` |
| D60 | A backup never deletes, and fails on a gap or on another history. A restore names what is damaged, and restores the rest. | back up after `admit`; damage a backup |
| D61 | In every format, the site agent errs on the large side of a covariance, passes on the particulars, and sends the same scans for the same recording. | `make check-inputs` |
| D62 | A picture that is 5 s overdue shows in `status`, `/readyz` and the metrics, and the Prometheus rules fire for it. | stall a sector; `make check-outputs` |
| D63 | When its reports stop, an established track coasts for 10 s, and a broadcast until it is twice overdue. A vessel gets its own id back if its sites return within 30 minutes. | C7 and C34, in outages |
| D64 | A small craft that one radar goes on holding is shown within about a minute. | stage one offline |
| D65 | No alert is raised in the cases that [alerts.md](../docs/alerts.md) excepts, and needless ones stay within their allowance. | `coastpic drill`, on simulations and recordings |
| D66 | A node that is cut off takes no write, and answers 503 to a token that it does not know. | B1; issue a token meanwhile |
| D67 | The cluster follows a leap of most clocks only as [the guide](../docs/administration.md#clocks) allows, and serves on meanwhile. | `make operations`; step them across a power cut |
| D68 | A node keeps to [its limits](../docs/administration.md#limits) of memory and connections, which honest use does not meet. | `coastpic siege` |
| D69 | The site agent syncs a scan before it sends it, sends what it stored after a kill, never sends a damaged one, and counts those that it drops. | kill it with the link down; damage and fill its spool |
| D70 | Each feed is off until it is given an address, stops when its token is revoked, and is slowed by no reader. | revoke the token; stall one of two readers |
| D71 | A replay has the alerts, zones and notes of its moment, and a lost vessel can still be found. An operator's write that fails stays on the console until it is sent again or dismissed. | ask with `?at_ms=`, and `/v1/lost`; the console's tests |
| D72 | `make run` and the guides' commands work as written, and the example clients carry on when a node is killed. | run them |
| D73 | `revoke` succeeds only once most replicas of every sector have it. | revoke while a sector is cut off |
| D74 | Over slow links, leaders last and a node that starts learns the time. | delay every link by 300 ms |
| D75 | A caller has one alert in all sectors, a graver danger raises a new one, and a zone may always have 64 open. | stage each |
| D76 | `admit` forks no log and reuses no sector's id. A half that loses every disk costs the other nothing. | `admit` in moves and divisions |
| D77 | A trail follows former ids, and has even a brief visit or says `complete_from_ms`. | ask a new disk |
| D78 | A scan's `calls` raise an alert within 2 s, whatever their age. A removed site's answer says `calls_refused`. | `TestTwentyCallsAreListedWithinTwoSecondsAndOnceEachThroughAPowerCut`, `TestAQuarantinedSitesCallIsRaisedAndARemovedSiteIsToldThatItsIsNot` |
| D79 | While no far sector is out of touch, a final with neither `unheard` nor `missed_ms` is that of `fuse`, and every final is that of `fuse --mail`. An outage of all the nodes leaves none with either. | *border and unheard are said where they are due*, *no final says unheard* |
| D80 | `cov` less `extent` covers some part of the vessel, and `bound_m` holds it though one site is wrong. | `make sweep` |
| D81 | Empty nodes found no cluster without `coastpic found`. | empty every disk, and start the nodes |
| D82 | An upgrade loses no note, alert, verdict or shown track, even if every node is killed during it. | `internal/trial/upgrade`; `coastpic check` while the rules change |
| D83 | The agent and the Go client work at round trips of up to 8 s, and leave a dead node. | delay their link; silence their node |
| D84 | An id that crosses a gap without proof is `reacquired`, or is listed in `maybe_was`. | stage outages offline |
| D85 | An unknown parameter, or an unknown field outside a scan, is refused by name. | send each |
| D86 | While the directory is down, sectors take scans and serve pictures. | kill most of its replicas |
| D87 | An act that `admit` gave up returns with its node, and undoes no later one. | change each kind before and after |
| D88 | Live pictures and alerts do not wait for late finals. | restart without a neighbour |
| D89 | With three data centres, or two and a witness, no log needs any one. With two alone, either takes over with every acknowledged report. | `TestTheLossOfEachCentreBreaksNoPromise` |
| D90 | A repeat's verdict is the same whichever node accepted the first, and however often nodes have restarted. No values can be crafted to pass for a duplicate. | C2 and C3, at over 20,000 reports a second; `TestAForgedReportIsAConflictAndARepeatADuplicateUnderAnyMixOfSecrets` |
| D91 | A version has one compact form, on every node, live or from history. | compare frames through restarts and pauses; `TestAVersionHasOneCompactFormLiveAndFromHistory` |
| D92 | An explanation has each source's report as it was sent, unless that is no longer kept. A busy cluster answers 503. | ask each node at 1 to 90 s; `TestAnExplanationLacksAnInputOnlyIfItsReportIsNotKept` |
| D93 | A time in which confirmed records may have been lost is [unproven](../docs/history.md#unproven-times), within the limits of promise 1. | `TestWhatKillsUpgradesRestoresAndBadDisksLoseIsNamedOrTheClusterRefuses` |
| D94 | `verify` calls no evidence forged whose time the cluster may lack. | `TestEvidenceOfATimeThatARestoreHasLostIsNotCalledAForgery` |
| D95 | A replay of notes is what was answered live, or says that it is incomplete. | `TestEachReplayOfNotesIsWhatWasAnsweredLiveOrSaysThatItIsIncomplete` |
| D96 | Restored and empty nodes found no cluster together. | `TestRestoredNodesFoundNoClusterWithEmptyOnes` |
| D97 | A cancellation silences no call. It raises the alert anew, and so does the next call. | `TestEachCancellationAndEachCallAfterItSoundsOnceWhateverItsSitesClockSays`, `TestTwoSectorsHideNoneOfTheRandomCallsAndCancellationsThatOneLists` |
| D98 | "Aground" or "not under command" with no position raises an alert. A call's old position says its age. | `TestAStatusWithNoPositionRaisesOneAlertThatStandsForTenMinutes`, `TestACallWithAnOldPositionLiesAtItsShipAndGivesTheAge` |
| D99 | [No guess hides](../docs/fusion.md#which-tracks-are-shown) a lasting track that its site is sure of, and that lies 80 m clear. | `TestWhatASiteIsSureOfLiesWithinTheBoundOfAShownTrack` |
| D100 | `seen_ms` moves only on proof of a measurement. A vessel in doubt is both shown and `lost`. | `TestAVesselThatMayBeAfloatIsShownAndOneThatMayHaveSunkIsLost` |
| D101 | A pass that a radar or camera follows, and that is predicted too close, alerts however wide its tracks. A hung radar raises `blind`. | `TestAPassThatIsPredictedTooCloseAlertsHoweverWideItsTracksAre`, `TestAHungRadarRaisesBlindWhateverFixesItPassesOn` |
| D102 | A zone that is crossed in a gap, and a broadcast's leap, are noticed across a border. | `TestAZoneThatIsCrossedInAGapAlertsOnTwoSectorsWheneverItDoesOnOne`, `TestALeapToAnotherReceiverIsDoubtedAlikeOnOneSectorAndOnTwo` |
| D103 | A young dark track states no more `existence` than its site's record bears out, and that silences no alert. | `TestANewcomerIsNoLikelierThanItsSitesEarlierOnes`, `TestTheCapOnNewcomersSilencesNoCollision` |
| D104 | No track is sharper or newer for passing through a feed. NMEA and GeoJSON name unwatched regions. | `TestNoTrackIsSharperForHavingPassedThroughAFeed`, `TestARegionThatIsUnheardOrHasNoWorkingSiteIsNamedInEachFeed` |
| D105 | The console tells of every call outside the watched waters, and shows a track's age from 15 s. | the console's tests |
| D106 | With a recorder, the loss of any one replica costs no picture. The recorder gives the same verdicts, exports and backups as the others. | `coastpic faults --recorders`; `TestFaultsWhileAReplicaRecordsBreakNoPromise` |
| D107 | Two replicas that differ stop serving within 2 s, until a third decides. If none can, they serve again within a minute. | *replicas that differ stop serving*; `TestADisputeHidesNoVesselForLongIfTheRecorderIsHeardAndCannotDecide` |
| D108 | In two centres nothing is acknowledged by one alone, until it takes over. A takeover keeps all that was acknowledged, or refuses. | *a takeover loses nothing acknowledged*; `coastpic faults --lose-centres` |
| D109 | A centre that returns gets its replicas back unaided. If it is lost again meanwhile, the other can go on. | `TestACentreThatIsLostAsTheOtherReturnsTakesNoAcknowledgedReportAlong` |
| D110 | A witness holds every acknowledged report until two full replicas do. If its disk fills, the sector stops and loses nothing. | `coastpic faults --witnesses 1`; `TestADiskThatFillsBesideAWitnessStopsTheSectorAndLosesNothing` |
| D111 | With `disk_never_restored`, a rebooted node needs only a majority. An old image that a peer remembers is still caught. | `TestAnOldImageThatAPeerRemembersIsCaughtThoughDisksAreSaidNeverToBeRestored` |
| D112 | A sector divides while it is overloaded, or while no history can be written, and its verdicts do not pause. | `TestAnOverloadedSectorDividesAndRefusesNothing`, `TestFaultsAtAnyStageOfADivisionBreakNoPromise` |
| D113 | No final waits for a far sector, and one that proves to have missed its report says so. | `TestDrawnFaultsBreakNoPromiseAmongFarSectors` |
| D114 | Thinning changes no picture that history gives. Reports and tracks each last for their own retention, and a backup keeps both. | `TestThinnedHistoryGivesThePicturesThatWereServed`, `TestABackupIsNotMendedAtThePriceOfReportsThatOnlyItHas` |
| D115 | Evidence has only its box, and is the same from every node. Passages are those of the finals, or name their `gaps`. | `TestEvidenceHasOnlyItsBoxAndTheSameFromEveryNode`, `TestPassagesAreThoseOfTheFinalsAcrossFilesAndABorder` |
| D116 | A webhook gets each event at least once, under one `Idempotency-Key`, and a call for help within 2 s. | `TestAPagerGetsEveryCallThroughADeathARestartAndItsOwnErrors` |
| D117 | Classes, lists and manual tracks follow their vessels, outlast upgrades, divisions and outages, and can be undone. | `TestMarksOutlastAnUpgradeADivisionAndAnOutageAndCanThenBeUndone` |
| D118 | No route gives a scoped token a hidden vessel, or one outside its zones. In doubt it gets 503. | `TestNoRouteGivesAScopedTokenAHiddenVesselOrOneOutsideItsWaters` |
| D119 | Beyond `limits.streams` a new stream gets 429, and those that are being read are kept. | `TestStreamsThatAreReadAreKeptAndTheNewcomerIsRefusedAloud` |
| D120 | A cluster of programs that cannot talk loses nothing, and the newer say so. | `TestANodeSaysWhatToDoAboutAProgramThatItCannotTalkWith` |
| D121 | No second loses its revision 0, its final or an alert to a lack of cores. Verdicts go on, consoles are told, and other sectors stay on time. | *every second has its revision 0*; `TestFarBeyondCapacityVerdictsGoOnAndConsolesAreTold`, `TestAnOverloadedSectorLeavesAnotherOnItsNodesOnTime` |
| D122 | A sector is computed only once just while cores are short, and its nodes are then not ready. | `TestNodesThatAreShortOfCoresComputeEachSectorOnceAndStayOnTime`, `TestNoReplicaTakesAnOutageForALackOfCores` |
| D123 | The planner divides a sector that fills, and refuses no scan for it. It acts on no stall, and undoes no move. | `TestASectorThatFillsDividesUnaidedAndIsSoonOnTimeAgain`, `TestNothingMovesForAStallAndStatusSaysWhatAShortSectorNeeds`, `TestRandomClustersSettleAndOnlyTheRolesChangeThatWereMeantTo` |
| D124 | History is the same whichever replica encodes it, and any Parquet reader reads it. A box has all its rows. | B2 and B4 under `faults --recorders --scenario fifty`; `TestTheLibraryReadsEveryEncodingAtEveryWidth`, `TestABoxHasAllItsRowsAndTakesFewPages` |
| D125 | Rounding for a slow link only widens a report, and differences count once. A site that is `thinned` says so, and loses no vessel. A good link carries reports exactly. | `TestRoundingAReportOnlyWidensItAndNotByMuch`, `TestDifferencesCountOnceHoweverTheyAreSentAgain`, `TestALinkWithoutRoomIsThinnedAndLosesNoVessel`, `TestAGoodLinkCarriesReportsExactly` |
| D126 | No stretch leaves a disk until the store has given it back. While the store is down the picture goes on, and old history gets 503. | `TestNoCopyLeavesADiskUntilTheStoreHasGivenItBack`, `TestHistoryOutlastsAFrozenStoreADivisionAndTheEmptyingOfEveryNode`, `TestDrawnFaultsBreakNoPromiseWithAStore` |
| D127 | A node calls only the store's endpoint, and a cluster deletes only its own objects. | `TestNoRequestGoesToAnotherHostThanTheEndpoint`, `TestARestoredClusterCopiesAnothersObjectsAndNeverDeletesThem` |
| D128 | A late fix counts once, changes no earlier picture and moves no live track. Its vessel is shown for 18 hours, with its true age, and its call raises an alert. | *a late fix's vessel is shown once, with its true age*; `TestRemoteVesselsAreShownOnceAcrossBordersAnUpgradeADivisionAndAnOutage`, `TestALateFixNeverMovesALiveTrackAndIsAmongItsSources`, `TestALateCallForHelpRaisesAnAlertAndASilentSatelliteNone`; `coastpic score --scenario offshore` |
| D129 | A vessel that sleeps is drawn as if it were awake, and no event of it is delayed. | `TestAnOceanSleepsAndIsDrawnAsIfItWereAwake`, `TestSleepDelaysNoEventOnAnOcean` |
| D130 | Each breach of a zone's speed limit, longest stay or line raises one alert, and an entry hides none. | *a breach of a zone's rule raises one alert*; `TestAVesselOverASpeedLimitRaisesOneAlert`, `TestAVesselThatOverstaysRaisesOneAlert`, `TestEachCrossingOfALineRaisesOneAlert`, `TestAnEntryHidesNoBreachOfARule` |
