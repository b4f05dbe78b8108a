# S-39 An upgrade or a restore could leave the last 10 s without finals

**Found by** the tester of the operator's tools.

**How it showed.** All nodes of a divided coast were stopped and upgraded. If the old half restarted first, the new half's last ten finals were never made. A restore with a newer program left out five to ten.

**Causes.** New rules make only the finals that the old cannot have served, and any scan in the log says that the old ones may have been running.
- A new half that had yet to name its rules was taken to have the old half's, so scans were logged in it before its restart.
- After a restore, no replica knew a time at which the old rules had stopped, so the new log's ticks counted as read.

**Fix.** Only a process that ran at the division goes by the old half's rules. A replica that has read no older record vouches for the time since its own start.

**Cost.** A node that starts just after a division takes no scan for the new half until that has recovered.

**Test.** `TestANodeThatStartsAfterADivisionDoesNotGuessTheNewHalfsRules` checks only the first rule. Both were rerun on live clusters, once each, and no final was missing.

**Attacked.** A gateway that still had the old rules logged scans while every replica waited, and those finals were lost again. A node now logs nothing in a sector while no replica that it hears has its rules (`TestANodeLogsNothingWhileNoReplicaHasItsRules`).
