# H-8 `drain` finished while the only copy was on the drained node

**How it showed.** With one replica, the node that was being drained paused during the copying. The move counted as done with 1 of 13 stretches.

**Cause.** The move compared counts among the nodes that answered, so a silent node counted as having none.

**Fix.** Each new replica is asked whether its own history is whole (see [H-7](H-7-ready-without-history.md)). A dead node holds nothing up unless a
stretch is missing on all the others. Nodes note where history begins, and tell each other, so what has expired is not missing.

**Cost.** A drain waits while a silent node may have the only copy of a stretch. If that node is gone for good, its folder must be started once on an
empty disk. An upgraded node moves no sector whose replicas run an earlier program.

**Tests.** `TestADrainWaitsForTheOnlyNodeThatHasTheHistory`, `TestADeadNodeHoldsUpNoDrainOfAHistoryThatHasBegunToExpire`.

**Attacked.** A dead node of three was replaced after moves, restores, upgrades and an `admit`, and each drain ended. By reading, the note of where history begins moves only by expiry, or once every node that holds logs has been heard to list nothing older.
