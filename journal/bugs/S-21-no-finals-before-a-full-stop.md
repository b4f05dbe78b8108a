# S-21 If every node was stopped for an upgrade, the last 10 s got no finals (open in part)

**How it showed.** A sector that took over 20 s after its handover never cut the finals of the seconds that were open at the stop.

**Cause.** New rules make the cuts after their restart record. Replicas that wait for that record go on ticking, so the log's clock
passed those finals while the old rules were still in force, and no node ran them.

**Fix.** The epilogue of [W-24](W-24-last-alerts-before-a-power-cut.md) cuts them, and history stores them like the old rules' own.
It must not cut one that an old replica has served, or a version would have two contents. So the restart record says how far the old rules can have read (`replica/tail.go`).
A waiting replica knows that: up to the last record before its own start, and for as long after that as it heard them run. Any later scan counts as read too. This needs nothing of the old program.

**Cost.** Those finals are only in history, marked `stored`. An upgrade whose handover is a second old admits the open seconds' reports twice.

**Tests.** `TestTheLastSecondsBeforeEveryNodeIsStoppedForAnUpgradeGetTheirFinals`, `TestNewRulesCutOnlyTheFinalsThatTheOldCannotHaveServed` and `TestAnUpgradeAfterEveryNodeIsKilledKeepsTheLastAlertsAndCutsTheLastFinals`.

**Attacked.** A waiting replica that was paused or cut off said that the old rules had stopped when it last heard them. With the sites silent and the old nodes then killed, a final that they had served would have been cut again.
A record that it reads late now counts as read by them (`TestAWaitingReplicaVouchesOnlyForTheRecordsThatItSawArrive`). A division that fell due during the stop was never made: see [L-22](L-22-division-during-an-upgrade.md).

**The tracks that killed nodes had shown** and not sealed were lost too, up to 15 s of them, since only the old rules can make them. Each replica now adds every picture to a page on its disk, which any later program reads (`archive/pages.go`).
For 12,000 vessels that takes 1.5 ms and 0.5 MB a picture, twice a second, with one sync. No picture waits for it, so a power cut can take the last second.
See `TestTracksThatWereShownOutlastAKillJustBeforeAnUpgrade` and `TestADamagedPageGivesOnlyTracksThatWereShown`.

Earlier programs keep no pages, but their bookmarks have the tracks up to at most 5 s before the kill, and those are taken (`TestTheTracksInABookmarkOutlastAKillJustBeforeAnUpgrade`). Three killed nodes of bd2a8d3 lost 3 s.
The rest was only in the old program's memory, so no later one can bring it back. `TestTheTracksAfterABookmarkOutlastAKillOfAProgramThatKeepsNoPages` is expected to fail.

**Attacked.** The pages broke in two ways, and both are fixed (`archive/pages_test.go`). A replica that kept repeating the same steps, as when it cannot get past a record, added them to its page every time, without limit.
And a restart emptied the page of the process before, so a second kill lost those tracks. A page whose disk hangs delays no picture.

**Closed.** The kept program makes every final ([one snapshot](../one-snapshot.md)). What a killed bd2a8d3 never stored cannot be had: the node names those seconds.
