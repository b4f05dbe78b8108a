# L-18 After every copy of the logs was lost, the new half of a divided sector never came back (open for several nodes)

**How it shows.** A sector has divided. Then the logs are damaged on every node, and the administrator runs `admit`. The old half serves again. The new half takes no scans and gives no exports, while `/readyz` says `ok`. Its history is untouched.

**Cause.** The directory, which lists the logs, is made anew from the configuration, and that names only the first sectors. Only a node that had been restored from a backup made a new half's log again.

**Fix, for a lone node.** Its history is the only one, so it makes that log as a restored node does.

**What is left.** With several nodes, the one that makes the log must know whose history is the longest, or it gives out sequences again (see [L-7](L-7-history-after-admit.md) and [H-9](H-9-restore-with-gateways.md)).
The nodes tell each other that only while a listed log has no leader. No fix was tried. Back the history up from every node and restore it, instead of `admit`.

**Cost.** None.

**Test.** `TestALoneNodeServesBothHalvesOfASectorAfterDamageAndAnAdmit`, and `TestThreeNodesServeBothHalvesOfASectorAfterDamageToAllAndAnAdmit`, which is marked.
