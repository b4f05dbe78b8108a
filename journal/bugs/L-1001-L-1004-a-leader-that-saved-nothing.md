# L-1001, L-1004 A leader that saved nothing kept the lead

Found by a fault test of real nodes. The simulation had no link that drops only large packets, and let no broken link last in two centres.

**How it showed.** In 2 + 1, one broken link between the leader and the south stopped the sector for as long as it lasted. On three nodes, so did a wrong MTU at the leader.

**Cause.** Raft keeps a leader while a majority answer its heartbeats, which are small, and need not reach both centres.

**Fix.** A leader that saves nothing resigns: see [the design](../barren-leaders.md).

**Test.** `TestNoBrokenOrNarrowLinkStopsASoundQuorum` draws such faults in five layouts, and stalls in each without the rule. Also `TestABarrenLeaderIsReplacedWithinSeconds`, `TestALeaderStaysWhileNoOtherCouldSave` and `TestOneBrokenLinkBetweenTheCentresStopsNoNode`.

**Cost.** Such a fault still stops the log for about 3 s. Beats have three more flags, which 0.9.0 skips.
