# S-21 If every node is stopped for an upgrade, the last 10 s get no finals

**Open.** No report is lost, and those seconds keep their revision 0.

**How it showed.** A sector that takes over 20 s after its handover never cuts the finals of the seconds that were open at the stop.

**Cause.** New rules make the cuts after their restart record. Replicas that wait for that record go on ticking, so the log's clock
passes those finals while the old rules are still in force, and no node runs them.

**What was considered.** The new rules could cut every final since the handover. But the log does not say which of those an old replica
has served already, after the handover was taken, and one version would then have two contents. History also finds a cut by the
record at which it fell due. A fix needs the old rules to log their last cut before they stop, which a killed node cannot do.
To upgrade one node at a time avoids it.

**Test.** `TestTheLastSecondsBeforeEveryNodeIsStoppedForAnUpgradeGetTheirFinals`, marked as expected to fail.
