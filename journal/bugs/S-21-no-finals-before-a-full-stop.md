# S-21 If every node was stopped for an upgrade, the last 10 s got no finals

**How it showed.** A sector that took over 20 s after its handover never cut the finals of the seconds that were open at the stop.

**Cause.** New rules make the cuts after their restart record. Replicas that wait for that record go on ticking, so the log's clock
passed those finals while the old rules were still in force, and no node ran them.

**Fix.** The epilogue of [W-24](W-24-last-alerts-before-a-power-cut.md) cuts them, and history stores them like the old rules' own.
It must not cut one that an old replica has served, or a version would have two contents. So the restart record says how far the old rules can have read (`replica/tail.go`).
A waiting replica knows that: up to the last record before its own start, and for as long after that as it heard them run. Any later scan counts as read too. This needs nothing of the old program.

**Cost.** Those finals are only in history, marked `stored`. An upgrade whose handover is a second old admits the open seconds' reports twice.
The pictures that killed nodes had served and not yet sealed are still not made again, for the reason above.

**Tests.** `TestTheLastSecondsBeforeEveryNodeIsStoppedForAnUpgradeGetTheirFinals`, `TestNewRulesCutOnlyTheFinalsThatTheOldCannotHaveServed` and `TestAnUpgradeAfterEveryNodeIsKilledKeepsTheLastAlertsAndCutsTheLastFinals`.

**Attacked.** A waiting replica that was paused or cut off said that the old rules had stopped when it last heard them. With the sites silent and the old nodes then killed, a final that they had served would have been cut again.
A record that it reads late now counts as read by them (`TestAWaitingReplicaVouchesOnlyForTheRecordsThatItSawArrive`). A division that fell due during the stop was never made: see [L-22](L-22-division-during-an-upgrade.md).

**Still open** for the tracks that killed nodes had shown and not sealed (`TestTracksThatWereShownOutlastAKillJustBeforeAnUpgrade`, marked). Only the old rules can make them again, and they were only in memory.
