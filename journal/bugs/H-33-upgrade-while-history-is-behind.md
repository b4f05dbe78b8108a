# H-33 An upgrade while history was minutes behind lost the oldest tracks that were not sealed (open in part)

**How it showed.** A test held the writer still, and then changed the rules. With history about 80 s behind, every picture was stored. With about 150 s or more, the oldest were "not kept".
Reports and their verdicts were all kept. It was the same whether or not a restart had begun ahead of history ([P-9](P-9-restarts-wait-for-history.md)).

**Cause.** Only the old rules can compute those pictures. A node kept 300 that were not sealed (`mostRecent`), and twelve pages, and the new program gathered them in that same room beside its own.

**Fix.** A page stays until its stretch is sealed, also across restarts. A writer that closes a stretch of other rules reads that stretch's pages, its own and then its peers', one at a time (`pagedWithin`).
They only add pictures that it lacks. A stop still reads only the newest twelve, and a restart none. bd2a8d3 kept no pages, so the tracks that it saved are put on pages before its file is replaced.

**Cost.** While history is behind, pages take about 3 GB an hour on a node of the full coast, and verdicts 130 MB of memory, both by arithmetic. The log grows many times faster meanwhile.
The bus has a new question, `pages`, which earlier programs refuse. A stretch of the old rules waits for most replicas, and 5 s more for a frozen one.

**Tests.** The three `…MinutesBehind…` and `TestAnEarlierProgramsUnsealedTracksOutlast…` in `archive/rescue_test.go` failed before the fix. They include restarts, a kill, and pages that only a peer has.
No live cluster has been upgraded while it was minutes behind.

**Attacked** by a developer of history who had not written it. Four ways round it were found. Each is fixed, and its test failed before.
- Beyond 240 pages the oldest went. That spared little disk, since the log is not trimmed either. Now none goes before its seal, and a restart adds no picture that is on a page already (`TestPagesStayWhileHistoryIsHoursBehind`, `TestAProcessThatKeepsRestarting…`, in place of the test of that limit).
- No page was begun on a nearly full disk, which is just when history stops and the pictures go on (`TestPagesGoOnWhileTheDiskIsTooFullForHistory`).
- A writer whose peers were silent for a moment sealed a stretch without the pictures that only they had (`TestAStretchOfOldRulesIsNotSealedUntil…`).
- Only 65,536 records' verdicts were kept, which can be under five minutes. The new rules judged the rest again (`TestVerdictsAreKeptHoweverFarHistoryIsBehind`).

The same reader checked the fix's change to `TestTracksThatWereShownOutlastAnUpgradeWhileHistoryIsMinutesBehind`. It requires the same of the same 200 s, and only waits for the disk, since its seconds pass in milliseconds.
Without that wait it passed 10 runs of 10. What the wait leaves out is a disk that hangs, which now has the test below.

**What was left.** If no replica's disk takes anything for over 150 s, the older pictures are nowhere (`TestTracksThatWereShownOutlastAnUpgradeAfterTheDiskHasHungForMinutes`, marked).
A log on the same disk stops then too, and so do the pictures, so that takes a disk of history's own. To keep them, no picture could be shown until that had taken it, and the present must not depend on history's disk.
And bd2a8d3 itself keeps only its newest 300 pictures, so if it is over 150 s behind, no later program can have the rest.

**Second reader.** The test of the limit of 240 pages required this loss. Its successors still forbid a picture twice on the pages, but only the seal now bounds their number. The fixtures of `rescue_test.go` still make an earlier program's file, and require the same.

**Closed.** The log still has the records, and the kept program computes the pictures again ([one snapshot](../one-snapshot.md)). While the old rules run, new ones wait for history. `TestTracksAndVerdictsOutlastAKillAndAnUpgradeWhileHistoryIsMinutesBehind`.
