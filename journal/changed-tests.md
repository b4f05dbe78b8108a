# Tests that changed after c3c00e42

**The problem.** New flags, the snapshot and the two-sided trial changed or deleted 175 files of tests, checker and scorer. Was each replacement as strict?
A reader who had written none of it read the whole difference up to f6ae115d, and ran the old form of the tracker's, scorer's and harbour's tests on the new code.

## Weakened without need, and restored

| test or rule | what had gone | in its strict form |
| --- | --- | --- |
| matching of mixed tracks | a report whose last detection was another vessel's did not count towards the half | seed 60473, for which that was added, passes without it. It had hidden T-61 |
| honest seed 10235 | it was pooled with coasts of "under twenty vessels". It has 181, and was over half of the pool | passes since [T-61](bugs/T-61-two-cameras-cross-vessels.md) was fixed |
| seeds 63901, 30170 and 35993 | they were pooled, or held only to the bound | each passes alone |
| the tracker's limits on width | two helpers dropped the extent, so nearly every test stopped limiting the whole `cov` | **one fails: [T-62](bugs/T-62-extent-of-sharp-radars.md).** The others pass, but for those listed below |
| Autoferry's limit of 4% on second tracks | those with `part_of` had no limit | **fails: [T-63](bugs/T-63-autoferrys-parts.md),** at 17.4%; since fixed |
| ids through a 16 s outage in a harbour | `maybe_was` would do for `was` | passes |
| verdicts through an upgrade | no test's new rules judged otherwise than the old | passes |
| Parquet files that claim huge sizes | three tests were deleted, and their guard is still used | pass |
| `admit` after damage to every disk | the tests no longer ran the command | passes on one node, and on three once all run. Until then it refuses, and says why |
| a mild loop is inflated | deleted, with no successor | a new test holds `wrong-relay-mild` to promise 5, and passes. It is seldom called suspect: see [accusations](accusations.md) |

## Looser, because the promise changed

| test or rule | now allowed | what limits it |
| --- | --- | --- |
| 15 honest quiet coasts | each misses alone, with down to 95.6% inside. The oracle misses 10 of them too, but not 18, 3954, 31215, 67971 or 69725 | each one's bound, and 98.5% pooled. Without 10235, revision 0 falls from 99.16% to 98.55%. Without 63901 too, it would just fail, at 98.497% |
| mixed tracks | with no vessel at half the weight, the nearest is matched | 0.5% of tracks in the sweep; nothing in named scenarios |
| `part_of`, in the scorer and six tests of hulls | a piece is no double. Among hulls, a vessel shown only as a piece is not missed | 2% of vessels. **Further pieces have no limit among hulls or wrong sites, and the scorer does not check their host** |
| `part_of` on Autoferry | a piece is no double, and a boat shown only as one is not missed | 4%, beside the 4% of doubles |
| width of sizeless broadcasts and sharp lone echoes | any extent | the old limits, without the extent |
| T-27, T-44, T-50, S-25, S-32, all once marked | a flag or the bound, in place of the ellipse or the id | each asserts that flag or bound. Seed 32682 has only the bound |
| "an id stays, or is listed in was" | `maybe_was` counts, **with or without an outage.** The harbour's outage of 30 s needs it | no row limits how often |
| a new vessel at a border | shown twice, flagged | 14 s and 200 m; the checker's row on flags |
| `unheard` | the live test of three sectors ignores the field. The checker only counts such finals | the tracks must still equal `fuse`'s, and scripted outages forbid it |
| one alert for a call | two that are folded. A folded one may gain tracks, or last longer | one is listed |
| verdicts | a repeat may be `late` after 119.5 s. A report may be as late as `clock_doubt_ms` says | planted cases at 119 s, and with too small a doubt |
| upgrades | the stretch that two rules share is verified only by checksum. Stored pictures are allowed until the first new revision 0, and recomputation ends at either half's change. An earlier release's rules wait for the last node | history is held to all that was served |
| earlier releases' data | merges without fixes end, and an id with no report is dropped | both must be named in the log |
| a quarantined or limited site | its labels are owed no place | that row was only ever counted |
| `checks/inputs` | CAT062 has no heights or old ages, and the Danish run no buoys | the agent now reads those otherwise, with tests of its own |

**Restored later.** An earlier release's conversion is again tested for ids through a site's renumbering, for a note on a dark vessel after a restore, and for damage at every byte.

## As strict, or stricter

The ports from handovers to snapshots, the client's window, `found`, the bad certificate, the timing of real fault runs, the NMEA checks and the console's tests.
The tests of S-41, S-47, T-52, W-24 and L-26 lost their marks, and kept their assertions. Tests that only let earlier programs run went with that code.

# Tests that changed after c1e47aeb

The register, the catalogue, the directory and the tracker's fixes changed or deleted about 70 files of tests, checker and scorer. No scenario and no acceptance limit changed.
Again a reader who had written none of it read the whole difference. One change hid a regression. Three others were in [figures that no test limits](acceptance-table.md#the-scorers-own-limits).

## The old form, run on the new code

| test or rule | what changed | the old form |
| --- | --- | --- |
| five tests of the `spoof` alert | their tracks gained `unconfirmed`, or an offset of 200 m | **all fail: [W-58](bugs/W-58-small-lies-alert-late.md).** The new inputs are what the tracker gives, but a lie of 120 m takes 406 s, and took 51. Two new tests go through the tracker |
| `TestOperatorsAreToldOnlyOfLargeAndLastingFaults` | an inflation of 3 is `suspect` after 12 s, not 6 | fails, by design. No row that was run on both builds newly misses "wrong sites `suspect`", though `bay+mixed` fell from 79% to 75%. Six no longer accuse honest sites |
| `TestTheLogIsTrimmedOnlyBehindAMajority` | the second copy is damaged before it is offered | damaged after that, **the log is trimmed behind one whole copy of three.** A majority has read it back 20 s before, and the replica that trims reads its own again. Damage just after a trim always did the same |
| `TestDroppingTheCacheKeepsIDsAndAlerts` | no id may move, but one that the unbroken run moved is not counted, and three kinds keep the old limit | passes, with 2 ids of 2,228. Renamed and listed ids rose from 10 to 22, where 55 are allowed |
| `TestEveryIDThatAnOutagePutsOnAnotherVesselIsFlagged` | a lighter harness, three seeds and two more limits | gives the same counts, and passes |
| `checks/inputs/test_danish.py` | it compares the antenna, and passes over late copies | fails by the same 13 m on c1e47aeb too: it took a fix for the hull's centre. The limits are unchanged |
| `TestAVesselThatCrossesAroundAPause…`, itself new | it passed over the first second after the pause | passes, and is restored |
| the scorer's excuse for an undetectable lie | a liar's honest track ends it only by a gross error | hides no regression, but **the gain is the scorer's.** By the old rule, `patchy-spoofers` 605 has an ANEES of 1.26 and 3 gross errors, as c1e47aeb had 1.28 and 3; by the new, 0.56 and none. On seed 8001, five rows of attacks get the same verdicts |

## Only read

| test | verdict |
| --- | --- |
| the two tests that a half outlives the other's disks | The same assertions, after real expiry. The old form deleted files by hand, which now counts as a loss, so exports of those times fail. No guide advised that |
| writes while a sector is down, in `desk` and `live` | 200 for 503 is the new promise. They still assert that the write reaches that sector, in order |
| a node whose bus is cut | Stricter: 401 for 503 |
| the credentials' ledger, poll and spread | Ported to `mirror`, but for two. "A damaged copy stops no node" has a new test in the simulation. **Nothing tests that nodes send each other only their difference:** when digests differ, all revocations are now sent |
| rolls and claims of another cluster; sites after an `admit`; a note across a shadow; an id that two tracks list | Each has a successor of the same promise |
| the checker's export of the present | Stricter: more often, and of any region of the scan |
| `unheard` in the live test | It also sets `missed_ms` aside. Tracks are compared to the byte |
| W-35, T-36, T-60's first test, T-63, T-64, S-70 and H-12 | They lost their marks, and kept their seeds and limits |
| `TestTheNoteOfAForgottenVessel…` | It waits 720 s, not 120, since no vessel is now forgotten while it is searched for. It still asserts that this one is |
| `TestNoBodyOfUnstatedLength…` | It allows no lost connection, where it allowed four, but waits for the server between requests. A client that does not wait is no longer tried |

## Three live tests (K-63)

`TestARevocationReachesANodeByWayOfOthers` had come to cut the logs as well as the bus. Its old form passes, and it now runs both.
The test of an upgrade and a panic waits for a snapshot where it waited for a handover, which no longer exists.
That of a revoked token after `admit` leaves the command out, since that now returns only after the moment which the test is about.

# Tests that changed after 18c5b366

A reader who had written none of it read the removed and altered lines of about 100 files, up to 840ffaeb. No file of tests was deleted. No scenario, scorer's limit, build rule or lint rule changed,
and no test that had passed was marked. The verdicts come from reading, except where a run is named.

## Looser

| test or rule | now allowed | verdict |
| --- | --- | --- |
| "each revision holds what was acknowledged" | a report that is stamped after the cut | A new row limits that to when most clocks are up to 500 ms ahead. But C10 makes no such exception, and **a run of the strict form fails: [K-5](bugs/K-5-the-checker-timed-cuts.md)** is marked and listed again |
| a fault of several nodes | it excuses from its first node, not its last | The old form blamed a real outage on nothing ([K-33](bugs/K-33-a-fault-was-dated-from-its-last-node.md)). The row on majorities still goes by the last |
| "no final drops a vessel for a while" | a label whose home that picture lists as `unheard` | The row was only counted, and now fails a run. **In `TestDrawnFaultsBreakNoPromise` it and the new row on `unheard` are still only logged,** for K-12 and S-230 |
| `lasting.fields` | a call's `Texts` are not read | They only kept the same words from raising a second alert, and went with that rule. Each alert has its own words |
| `TestAGroundingUnderWayHasOneTrueAlert`, itself new | it had dropped the ship that both receivers hear | That case passes, and is restored |

## Changed, and as strict

| test | verdict |
| --- | --- |
| a clock's step back; an overdue picture | They demanded P-203 and P-102, and now demand one other answer each |
| a broadcast that has leapt and crosses in silence | Final 345 may have it in either sector, but exactly once. Final 348 must have it in the east |
| the desk's storm, and a restore at any point | Their mail gained timeouts, and the storm's a real outbox. The seeds are the same. The restore now picks the cuts that it expects by version, and still wants them equal |
| the client's window | The same links and limits. The test of a call sets a small window, where it caused one |
| the console's decoder | It asks for the view first, since an old one is read from [rounded tracks](../docs/history.md). Its limits are the same |
| recomputed finals | They get the mail of a division and of a late outage, and end the rules as a replica does. Digests must still be equal |
| the export of the present; the checker's lists | It asks the site's own sector, and no longer mixes two answers |
| `mirror`, `log`, `catalogue`, `coast`, and the console's ruler | Only the set-up changed |
| three tests that are themselves new | One no longer demands that a 3 s step back be followed (P-252). One wants `unknown` for `silent` (P-104). That of S-230 took seed 71154: in one run each, that failed and 71102 passed |

**Stricter:** `maybe_was` stands for `was` only after a gap; an id that was merged in an outage is not excused; trimming is tried with damage after the offer; old files are damaged at every byte;
a border has 40 outages for 5; dark vessels' notes must outlast a restore; a panic in a request fails a live test. The tests of S-72, T-62 and W-58 lost their marks, and kept their limits.

A second review, by reading, covered the rest up to 91c26ba5, and found no limit, timing or seed loosened. Two tests check less:

- `bubble/guards_test.go` wants 200 of a plain `/v1/coast` at a node that is cut off, since 503 was A-220. It still wants 503 of what `apply-sites` reads.
- `client/window_test.go` hands the window its link's round trip, and so does not check how that is measured.

## Changes since 20d1e383

A reviewer who wrote none of them read every test, checker and scorer that lost a line, and the known issues that were removed. Only the cases that say so were run, and none on real nodes.

| removed from the known issues | verdict |
| --- | --- |
| **T-240** | **Listed again, with a test that was run and fails.** The fix reads the copy's covariance, so a relay that leaves that alone is still a witness |
| **K-22** | **Likewise.** A call amid a flood now raises its alert, but the flood ends it and pushes it off the list. That had become a limit in the promises, and is taken out. D78 already had a quarantined site's refusal |
| **W-49** | **Likewise.** The late copy is mended. The changing id had become a limit in the promises, and is taken out |
| **A-104** | **Likewise.** The test that was replaced still fails, and stands for a node that cannot reach the directory. Both tests are kept |
| **K-27** | **Listed again, without a test.** It is mended only where the kernel has BBR, and the rest had moved into a guide |
| K-21 | Stands: the limit now admits what a node carries, and refuses the rest aloud. But its test follows the default, so it passes (run) on 48,000 vessels where it had up to 192,000. The four cores that are left are in E-9 |
| K-24 | Stands, on thin evidence: one run that was not starved, at 3,819 MiB of 4,096. Its test now parks the finals itself, so it no longer shows that a replica does. `park_test.go` is for that. K-25 has the rest of D59 |
| K-34, H-231 | Stand as "no longer shows", not as fixed. Their first cases were run again by their authors, and no cause was traced |
| W-260 | Stands. Namesakes that nothing tells apart each keep an alert, as the guide already said |
| S-230, K-19 | What is left of them is listed and marked, as S-332 and S-330 |
| the other tests that lost their marks | They keep their seeds and limits. Those of W-57, W-107, W-260 and W-270 demand more |

| changed test | verdict |
| --- | --- |
| a twin that keeps station: 400 m became 600 | The old form demanded T-284. The case at 400 m stays, and demands what D50 does: `disputed`, and an ellipse that reaches the sender |
| acknowledging the only copy in sight loses notices too | Sound. We ran the old form: the operator now sees both calls before acknowledging, so its premise had gone |
| the storm's acknowledgements | Sound. A folded id counts only if its own sector has the acknowledgement |
| a full table of conditions; a joined note | They demanded K-22 and C-21, and now demand one other answer each |
| the tests of A-109 and W-223, replaced | Stricter: they judge the answer to a request, in more cases |
| the seeds of S-244, T-111 and T-130 | None was dropped. Those that pass are unmarked, and new ones that fail are marked |
| the scorer | It gains strict figures, which have no limits. The old excuse is unchanged |
| the rules' digest, the marks' check, the fixtures' count, K-37's links, a relay's range, the border twins' ids | Stricter |
| multicast, the outages' helpers, the feed's lists, the console's stand-ins, an export's message | Only the set-up or the wording changed |

## Changes since c088f858

A reviewer who wrote none of them read every test and checker that lost a line, commit by commit, and the known issues that were removed since f74c4fe4. No test file was deleted, and the scorer and its limits are unchanged.
Only the cases that say so were run, and none on real nodes.

| removed from the known issues, or softened | verdict |
| --- | --- |
| **K-40** | **Listed again, with a test that was run and fails.** Late scans are still accepted over a slow link |
| **K-18** | **Likewise.** A ship that only a radar's AIS hears is left out beside a companion |
| **T-282** | **Likewise.** A fix with a bare MMSI still hides that its radar has hung |
| **T-345** | Stands. But its fix caused T-441, and one format of 1,200 still has that, where f74c4fe4 passes. **T-441 is listed and marked** |
| **T-285** | Its row is true. But the old marked test passes only since its yacht is short, and by its page `wrong-all` now has 1.09% doubles for a limit of 1. **K-38's row now says so** |
| K-15 | Stands. We ran straits 3001 to 3060: 14 ids leave a live picture unlisted, and all come back. In the three that we read, a flagged double ended with the other id for one second. The upgrade from c3c00e42 was not run again, and is W-59's |
| S-334, E-204 | Stand. What is left, a flagged double after an unreported crossing and a buffer of megabytes, was in the guides before |
| K-22 | Stands. A folded call leaves the list, but an open emergency stands for it. The guide had allowed it to end |
| K-59 | Stands for the badge, which is what its test asked. Nothing is hatched, and `blind` goes by nominal ranges |
| T-344 | Stands, though one scene of 100 is `disputed` for 5 s |
| W-330, W-331 | What is left is listed and marked, as W-401 and W-402 |
| S-335 | Its test of 180 ms lost its mark, and kept its timing |
| the others | Their tests lost their marks, and kept their seeds and limits |

Two older limits in the guides break promises, and are now listed and marked: [W-479](bugs/W-479-old-acts-cannot-be-undone.md) and [H-479](bugs/H-479-empty-finals-and-an-upgrade.md).
Three promises now give less, each as the recorded cost of a fix: a division can come after its `at_ms`, two disks that are known to be bad need `admit`, and a quarantine does not stop calls.
Two were narrowed to what another guide already said (K-45, rows 3 and 7): four cores miss deadlines, and an export lacks the reports that reach no log.

| changed test | verdict |
| --- | --- |
| **the border twins excused a dark vessel's first second** | **Too loose, since that is S-244. It is taken out.** Seeds 1262 and 1377 then fail, and are marked. Only those two keep the excuse, so that their other checks still count |
| **the fault run waits for a division that is put off** | **It noted a fault at every try,** which excuses skipped seconds. It now notes one only if the sector has divided. The agreed time is still noted, as before |
| **a cancellation that has waited** | **It lost a call from the same backlog,** and the new test has only a live one. That case passes, and is restored |
| the clock in doubt begins 2 s into the leap | Sound: its first scan and K-40's are one input, and cannot have both verdicts. So nothing now demands that a lone site's first scan after a wrong leap is accepted, and K-40's row says that it may not be |
| two bad disks get `admit` | Sound. It demanded K-4, the promise never covered two, and it now compares the records |
| an emptied node's readiness, twice | Sound. One demanded K-65. The other waits up to a simulated hour, but still counts the files in the first second of readiness |
| a new half after an outage has one sector | Sound. It demanded S-332. With two, every region must still have a picture after 10 s |
| a quarantined site's call; a radar's AIS; other safety texts | They demanded K-22 and K-18, and now demand one other answer each. A removed site may be told by any error, where the words were checked |
| the seeds of S-244, T-111, T-130, T-220 and T-286 | None was dropped. Those that pass are unmarked, but for 1061, which shares a marked test |
| a backup's age, the fixtures' count, undos far before a border | Stricter |
| the stages and the recomputation ask whether a division is due; tokens; T-52's cases; a node's restart | Only the set-up changed |
| the newly marked seeds 163, 68 and 11832, of T-286, T-220 and T-130 | No regressions: we ran them, and each fails at f74c4fe4 too. Passes 79 and 533 are marked again, as they were then |
| seven new rings have a test of their own | Pooled with the five old ones, over half of their honest twins were too wide, and that check needs ten. It stands, since these were chosen as the hardest, and the random rings keep the check |
| a backup of a sector that has moved may be five minutes old | That is H-400's old allowance, for such sectors only. The backups of their new nodes must meet the 15 s |

## Changes since 47ede992

A reviewer who wrote none of them read every change to a test, checker or scorer up to 7a6a6e15. The scorer and its limits are unchanged.
Only the cases that say so were run, and none on real nodes.

| changed test | verdict |
| --- | --- |
| **the undo of an old act (W-479)** | No fix could pass it, since it demanded a zone without a signature. **But it then compared only the id and corners.** It now compares all but the signature |
| seed 32682 lost its mark (T-27) | It moved to another test, with its limit. It passes because more tracks are `unchecked`, so T-27 rightly stays open, with a new test |
| the new marked tests of T-27, T-240, T-282, T-530, T-531 and T-555 | We ran them, and each fails at c6dd09d8 too |
| a note while its sector is down gets 503, for 200 | Sound. It demanded W-540, and now also demands that `/v1/notes` has the note |
| a restore that lacks room need not pass for whole | Sound. It demanded H-461. A second restore must now add the rest, and pass that check |
| the far namesake lies 6 km further off (W-570) | We ran the old form, and it fails. Both ships were within the site's range, where the guide says that the oldest gets the message |
| the checker applies a lone sector's skips | Sound. It had called right finals wrong (H-546), and compares them as before |
| the tests of H-435, T-44, T-240, T-282, W-486 and W-488 that lost their marks | They keep their seeds and limits. T-44's has one more case |
| a partition's notice; a DSC position of zeros; the backup's script; a site's token | Stricter |
| copies of unsent states, full disks, late mail, restored nodes, a creeping boat, an upgrade that waits, the console's copy of a call | Only the set-up changed |
| a hung radar's echoes pass through a format | We ran the old form, and it passes |
| a restored node's first answers may wait longer | Only in the new case, whose last node starts 65 s late. The old one keeps its minute |
| T-441's and T-491's tests are marked again | Sound. Their fixes hid a boat (T-610) and silenced an alert (W-611), and were undone. No other test that used to pass was marked |

## Since b695ca21

Each was read by an independent test, unless its row says otherwise.

| change | verdict |
| --- | --- |
| the marked test of W-620 held places alone, on three ships | **Weaker.** Its old assertion is back, as a second marked test |
| W-641's test mails the quarantine | Sound, since real couriers do. Lost mail is not covered |
| the tests of H-601, H-632, a reader that skips a batch, and the rulings | As strict, or stricter |
| tests that play a transponder give it a radio's state | Only the set-up changed |
| three estimated positions must be refused | Reversed on purpose (E-791). They were new since b695ca21 |
| "aground" without any fix is marked (E-761) | Its fix hid a call (W-800), and was undone |
| W-469's and T-555's tests are marked again | Their fixes kept sunk ships sailing (T-781, T-840), and were undone. T-555's mark was not read by another |

## Since 41420ded

A reader who wrote none of them read the deleted tests and the changes to fault tests, up to 8d783e4b. Only the cases that say so were run.

| change | verdict |
| --- | --- |
| NATS's tests: the order of routes, and a short and a long break | Sound. Routes are gone, and `TestMessagesOutlastAShortBreakAndLinksOutlastALongOne` has the breaks |
| two nodes that dial each other at once over a slow link | **Deleted with no replacement.** It is back, on the new transport, and passes |
| **the consensus simulation offers the charter only while the log is new** | The old form fails a check of votes, now that beats are narrow. The new one is what nodes do: they offer a charter only if no beat has a roster, and a beat with the directory has all its sender's rosters. **So safety now rests on that,** which the simulation assumes |
| the lossy link (K-27) | Same limits, and it passed when we ran it. Without `COASTPIC_LOSSY_LINK` it is skipped, so CI does not guard the fix |
| a replica that is behind: two tests of leaping became one of recovery | **Weaker,** with three replicas for two. Of two, it passes over the bookmark and computes 27 finals. Its trail, history and export are whole, and that case is back |
| the other tests of resting, leaping and `Supply`, and of the collector's `busy` | Gone with their mechanisms. Every restore is still checked. Nothing tests `LeavesBacklog`, which takes the place of sparing a replica the backlog |
| the count of agreeing replicas runs with `always_computes` | Sound. Recorders have their own tests |
| **the drawn faults, unchanged** | **They now say little about recorders:** one that was needed computes for 30 s more, and faults come sooner. `--recorders` waits for one |
| a division is no longer refused while history is behind | Stricter: it must go on, through a power cut too |
| a division that fails as a machine dies kills n3, for n5 | Only the set-up changed |
| a gateway outlasts the loss of a centre | Stricter: it adds restarts. The warning that it demanded is no longer true |
| a drained node's key; a frozen or cut-off node in `watch`; a slow disk; an unasked move | Only the set-up changed |
| K-26's and P-202's tests lost their marks | They keep their limits |
| K-60's test is of `--reader-ca`, and A-25's asks that streams wait, and not that they skip | Both were marked. Each now tests what its fix gives, which is less than it asked |
| an old disk of a real node is synced once it is put back | Changed by this reader. A second reader finds it as strict: the same old state comes back, and no limit moved. It only stops a later power cut from also damaging synced files, which `cutFile` and `flipBit` do on purpose. The simulation's always was synced. See run 173 |

## Since a353c7cc

A reader who wrote none of them read every change to a test that lost a line, up to 761ad815.

| change | verdict |
| --- | --- |
| a hurry costs no final and no alert; every second has its revision 0 (P-3) | Stricter: no second is excused, and the mark is gone |
| the steps that a hurry leaves out | Sound. Its replacement keeps the resumes and the equal finals, and pins when the overtaking begins and ends |
| **`Hurry` ticks became `Behind` ticks** in the stormy log, the restless log, the barrings and the watch's stage | **Weaker.** A hurry ended by itself, but overtaking lasts until a tick says `CaughtUp`, and these sent none. So they said little about its end, and about the revisions in between. Each now sends that tick. The stormy restore had 226 points and 272 such revisions, and has 488 and 1,360. It passes. The other tests on that log still never catch up. The desk's storm had the tick already |
| resuming among hurries went from `checkResumes` to `checkResumesOvertaken` | **Weaker:** that did not ask that each round's last final has a checkpoint. Now it does, and passes |
| the checker excuses a missing revision 0 for 20 s after an outage, and not 90; its test of a hurry's end is deleted | Stricter. The new test pins the limit to the second |
| a shed revision 0 "was never published", on real nodes | Only renamed. With no hurry it may never meet such a second, but the simulation now asks every node for one after an outage |
| random clusters settle with no replica going back | **Weaker:** it forbade only undoing the last change. The old assertion is back beside the new ones, and holds in 200 clusters |
| nothing moves for a stall | As strict. Its crowd cannot be cut, but the planner logs a division before it tries one, and the test wants no such line |
| **a replica that stays far behind starts at a fixed point of a stretch** | It failed about one run in five, when the checkpoint was rightly newer than any bookmark. So the test was wrong, but that case was then left out. It has its own test now, with the other assertions |
| which replicas record | Moved to `placement`, with more cases. One answer differs, by the new rule |
| a stretch from the store: damaged, or interrupted | As strict, on the real store's code. The loop ends on another condition, and the history must still be whole afterwards |
| a backlog has no more steps under way than cores | As strict: the old bound stands beside the new |
| sixty nodes become ready | Stricter: 20 s for 45, and unmarked. CI does not run it |
| the heap's budget, and collections in lulls; mock nodes that ignore a `GET`; K-61's marked test | No fault tests. The lulls keep their limits. K-61 still stands for a moving radar, and has no marked test now |

This reader's own changes, in the rows that say *weaker* and for the replica that is far behind, have not been read by another.

## Since 761ad815

A reader who wrote none of them read every changed test up to a0219bc3, with the restorations above. After that, a script passed over the lines in which only names changed, and the rest were read.

| change | verdict |
| --- | --- |
| the restorations: `CaughtUp` ticks in four logs, each round's checkpoint, no replica going back, a resumed copy | As strict, or stricter. The four logs' older forms, which never catch up, still build, and we ran the random ones: they pass. The barrings keep their four seeds, and gain a fifth |
| a replica that stays far behind | Sound. Both points of a stretch keep every assertion, but the bookmark is asked only of the late one |
| **the storms with a store fell from 150 faults to 100** | **Weaker,** in the change that first gave them their store. Seeds 1 and 2 pass with 150, which is back. CI does not run them |
| the busiest node of a new cluster works for 263 sites, and not 244 | The measure now counts recorders, and is still pinned exactly. No fault test. What it computes alone is no longer pinned |
| a stalled replica's peers go on beyond the longest window | Only the set-up changed: they must have forgotten the second. The assertions are the same |
| Autoferry's test excuses the count of changed ids | It failed for that at 4f62cb78 too, by its author's account. The whole assertion stands in a marked test (T-977) |
| the split of the tracker and the alerts | Compared by script, and read only in part. Each of their 693 tests is still there, eight under new names. The others have the same numbers, marks and count of assertions |
| the real recordings' allowance of alerts is marked (W-978) | It failed at 4f62cb78 too, by its author's account, and keeps its limit. **It stops at the Australian recording, so nothing now holds the Solent's** |
| the core's cost | Stricter: it also limits objects |
| the checker asks no point of a remote vessel's trail, and expects a moving radar's reports widened | Changed by this reader, after runs 201 and 205. Each is what a guide promises, and leaves other tracks and reports as they were. The widening is the node's own code, so only its own tests check that. Another has read both: see below |

## A second reading, at f4414eb1

This reader wrote none of these, and did not run the tests that need recordings.

| change | verdict |
| --- | --- |
| the checker asks no point of a remote vessel's trail (4077d73f) | The old rule was wrong, and other tracks are held as before. **But it asks less than the guide promises:** not even a point for each fix |
| the checker expects a moving radar's reports widened (0f339986) | Right. It still compares each report, and a scan with no origin is untouched. It would share an error of `pose.Allow` |
| Autoferry's test is split (7ab95465) | The two together are as strict, and no other limit's name contains the excused one. No unmarked test now bounds the changes of id there, so they could rise above 10 unseen |
| a stalled replica's peers go beyond the longest window (7f4778e0) | As strict. The old set-up held only until the window was first sized, which now follows each publication |
| the recordings' allowance is split (f4414eb1) | Stricter: the limit is the same, and the Solent's is held again, unmarked |
| three fallbacks are deleted (96ed99e0) | Right. Only protocol 2 is a peer, and since its first commit a node answers `read-back`, and its beats give `Next` and `Saved` |
| no silence begins while a lack is ending (01ded920) | It always ends, since each turn cuts a second, and it reads only what the log and a snapshot hold. **It leaves two gaps,** below |

We swept the log of that fix's own test, and compared it with the same log with every tick, and with a resume from each snapshot.

- **One case of S-981 remains.** If a near sector's watermark comes just after the last final that lacked it, and the outage begins before the next, the lack is taken to go on. With only the first of the test's four early watermarks, 100 finals say `unheard` needlessly. The other seven places of the outage are mended. No final lacked an `unheard` that was due.
- **A resumed sector can pass over seconds that the others cut.** It asks `skipSilence` at its snapshot's own final, 0.6 s sooner than they do. So it needs a snapshot of the lack's last final, and a gap that ends 60 to 60.6 s after that cut. With the test's late watermarks from second 69.5, it made 36 cuts where the others made 66. Before the fix they agreed on that log. Every final's digest was equal. From the code, a verification could then find finals with no recorded digest. Adding `s.nextCutMs > s.resumedMs` to the condition, as `overtakeBacklog` has it, passed that case. It is not in the product, and had no wider test.
