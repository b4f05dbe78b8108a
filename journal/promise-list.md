# Every promise, and how it is checked

This lists what the brief (B), the rules on robustness (U), [the contract](../docs/integration.md) (C) and the other guides (D) promise.
A broken promise is a bug, even where a guide admits it. No row may be weakened or removed to make it pass.

Names in *italics* are rows of [the checker's](../docs/promises.md#the-checker) report. [The journal](promise-runs.md) has every run and its results,
and [the known issues](../docs/known-issues.md) are the cases that are still broken.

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
| C7 | A vessel keeps its id. That changes only in its first 15 s, or by a merge or split, and `was` then has the former. | *an id stays, or is listed in was*, also across outages |
| C8 | `sources` has each label's newest report, with weights that sum to 1. | B9's first two rows, and B12's |
| C9 | A track is `disputed` if its sources disagree, or if radars that should see it do not. A radar counts only [where it has reported vessels](../docs/fusion.md#what-cannot-be-detected). | stage each case offline |
| C10 | All that was acknowledged before t is taken into revision 0 of t. | B9's first row |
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
| C27 | A second that goes without its revision 0 is counted and logged, still has its final and alerts, and every node says "never published". | stop every node for some seconds, and then ask each node |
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
| D17 | After a disk fails, the node serves within seconds, with no command. It is ready only once it, or a majority, has all history. | empty each disk in turn, and export |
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
| D35 | A replica that computes another picture than the majority stands down. History that only one has computed is `unverified`. | make one miscompute |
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
| D49 | Every scenario meets [the limits](../docs/scoring.md#limits) for its kind of run, on each seed. | `make trial` |
| D50 | A broadcast that leaps, is unseen or leaves its echo is `disputed`, and its ellipse reaches the vessel. A call for help is never doubted. | `coastpic score` with `+attacked` |
| D51 | What is held against a site outlasts a restart, a division, a skip and an upgrade. | do each on `bay+mixed`, and read `/v1/sites` |
| D52 | An earlier release's disks and backups open whole, after one stop of every node. What cannot be carried is named. A restore keeps sites, zones, notes and alerts. | `internal/trial/released`; kill a loaded cluster before and during the step |
| D53 | Both halves of a division keep ids, repeats, alerts, notes and history, and every node agrees on the borders. | `coastpic faults --divide`; `admit` after one |
| D54 | A vessel that crosses a border keeps its id and is shown once, unless that is flagged. No edit of the coast file moves a border. | the counted rows on crossings |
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
| D67 | The cluster follows a leap of most clocks forward only as [the guide](../docs/administration.md#clocks) allows, and serves on meanwhile. | `make operations`; step them across a power cut |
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
| D78 | A scan's `calls` raise an alert within 2 s, whatever their age. A barred site's answer says `calls_refused`. | `TestTwentyCallsAreListedWithinTwoSecondsAndOnceEachThroughAPowerCut`, `TestAQuarantinedSiteIsToldThatItsCallsRaiseNothing` |
| D79 | A final with neither `unheard` nor `missed_ms` is that of `fuse`, and every final is that of `fuse --mail`. An outage of all the nodes leaves none with either. | *border and unheard are said where they are due*, *no final says unheard* |
| D80 | `cov` less `extent` covers some part of the vessel, and `bound_m` holds it though one site is wrong. | `make sweep` |
| D81 | Empty nodes found no cluster without `coastpic found`. | empty every disk, and start the nodes |
| D82 | An upgrade loses no note, alert, verdict or shown track, even if every node is killed during it. | `internal/trial/upgrade`; `coastpic check` while the rules change |
| D83 | The agent and the Go client work at round trips of up to 8 s, and leave a dead node. | delay their link; silence their node |
| D84 | An id that crosses a gap without proof is `reacquired`, or is listed in `maybe_was`. | stage outages offline |
| D85 | An unknown parameter, or an unknown field outside a scan, is refused by name. | send each |
| D86 | While the directory is down, sectors take scans and serve pictures. | kill most of its replicas |
| D87 | An act that `admit` gave up returns with its node, and undoes no later one. | change each kind before and after |
| D88 | Live pictures and alerts do not wait for late finals. | restart without a neighbour |
| D89 | With three data centres, no log needs any one. | the placement tests; kill each centre under load |
| D90 | Two centres and a witness outlast any one of the three unaided. No log is trimmed until two disks have its history. | cut off each, and take its power |
| D91 | In two centres alone, nothing is acknowledged without both. `admit --take-over` loses none of that, and the other centre then saves nothing until it has rejoined. | the same, with a takeover |
| D92 | A division refuses no report and pauses no picture, even in overload. Its new half moves unaided. | D2 and C13 while dividing; `TestAnOverloadedSectorDividesAndRefusesNothing` |
| D93 | The planner gives a busy node's work to spare ones, or `status` says why it cannot. It moves nothing for an outage. | `filling-strait` with spare nodes; `TestFaultsAmidThePlannersWorkBreakNoPromise` |
| D94 | Beyond its capacity a sector still saves every report, in bounded memory, and fuses every second later. | B2 and B4 on too few cores |
| D95 | No [lane](../docs/log.md#the-transport) waits behind another, and a silent link is replaced. | B8 with `--round-trip 50ms`, while an empty disk refills |
| D96 | Nodes that share no protocol lose nothing, say so, and refuse `admit`. | run two releases together under load |
| D97 | On a thin link the agent sends every vessel, and calls first. Rounding shrinks no ellipse, and makes no repeat a `conflict`. | kill nodes behind a link of 64 kbit/s, and export |
| D98 | A webhook gets each raising, acknowledgement and end at least once, under one key. | fail nodes, the feed and the receiver; compare with `/v1/alerts` |
| D99 | An id that may have passed to a neighbour is `ambiguous`, and its note `unconfirmed`. | `TestEveryIDThatPassesToANeighbourSaysSo` |
| D100 | A confirmed class or list follows its vessel, and a manual track is shown once, through faults, divisions and restores. | *a confirmed class, list or manual track is shown*; B4 |
| D101 | A scoped token gets no position outside its waters, and no sources unless it was granted them. A route that cannot be narrowed refuses it. | *a scoped token sees nothing hidden*; ask every route |
| D102 | Once a class is confirmed, every new scoped request hides that vessel, with its past and any track that may be it. | the same row; stage merges, splits, silences and restores |
| D103 | Passages are those of the finals, or `gaps` says which seconds were not searched. | *passages agree with the finals* |
| D104 | History in an S3 store gives the same pictures, exports, trails and passages, also from an emptied node. No disk lets a stretch go before reading it back. | compare the bytes before and after |
| D105 | While the store is down, the picture goes on, nothing is lost, `status` says so, and older history gets 503. | kill the store under load, and empty a node meanwhile |
| D106 | Reports and tracks each last their own retention. Thinning changes no digest, and a picture whose reports have expired says `stored`. | short retentions, with an emptied node |
| D107 | A backup has the logbook, and may be in a bucket. A restored cluster reads what the old one had stored. | restore after history has left the disks |
| D108 | In a lasting overload, revision 0, alerts and notes stay on time. | as D94, with the deadlines |
| D109 | A site's record gives each day's seconds in each state. | silence a site, and restart the nodes |

## The checker's rows on omissions

The rows below are *also owed*: they catch omissions, and fail `coastpic check` and `coastpic faults`.

| row | broken by |
| --- | --- |
| *every second has its revision 0* | a second for which history has none, though its sector took reports. It is excused only within 20 s of a lost majority or of two faults at once, if all of a sector's regions lack it |
| *no revision leaves a label out* | a revision 1 to 9 without a fresh label that revision 0, the final and the live picture at its cut all list under one id |
| *an accepted broadcast is shown* | a receiver's label with an MMSI that was accepted in three seconds, and that no final lists. A second does not count if it then lay in another sector, and either sector had no majority |
| *a vessel with accepted reports is shown* | a true vessel of which some site was sure in ten seconds, and of which no final lists a report |
| *a trail lists each hole in gaps* | a trail, asked for whatever is failing, that lacks a second whose final shows the id, and does not say so |
| *an id stays, or is listed in was* | a true vessel whose id of 15 s or more gives way to another in the finals, without `was` |
| *an accepted distress call raises an alert* | a report with the status 14, and no distress alert within 1 km |
| *an export has all that was acknowledged* | an export that lacks a scan which was acknowledged just before, whatever is failing meanwhile |
| *border and unheard are said where they are due* | a revision that lacks a sector's mail and does not flag a track near it; or a flag over 700 m from a border while the mail is on time. A final that does not list a sector as `unheard` must have its reports |
| *a revoked token stays refused* | a node that admits one after it has refused it, or once the faults are over. Only `coastpic faults`, and `check --sharing`, revoke any |
| *a confirmed class, list or manual track is shown* | a last final in which a classed id or a listed MMSI is not `own`, or which has a manual track other than once. This row and the next two need `--sharing` |
| *a scoped token sees nothing hidden* | any field of an answer or a stream that has an id or MMSI which was classed before the request, the class `own`, sources, or a position over 2 m outside the waters. It does not see a hidden vessel under an unrelated id, nor one that is hidden needlessly |
| *passages agree with the finals* | a second, not listed in `gaps`, whose final has a track in the box that no passage covers, or has a passage's track outside it |

The fault test and the upgrade test in CI fail on a breach of safety, or of the rows on labels, broadcasts, exports and tokens. A slow machine can break the rows on revision 0 and on ids, so those are only shown.

`TestEachPlantedBreakIsCaught`, `TestEachPlantedOmissionIsCaught` and `TestEachPlantedBreakOfSharingIsCaught` show that each row can fail.
