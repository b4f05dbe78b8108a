# H-770 A logbook that is restored on none of its holders stays empty

**Found by** an independent test of [H-632](H-632-an-empty-node-among-restored-ones.md)'s fix. b695ca21 has it too.

**How it shows.** One node of four is restored, though the guide asks for all, and the logbook's log is founded on the other three. Zones and history come back, and `status` passes. The logbook answers 200 without the backup's entries, for good.
So it does while the only restored holder is down, if that dies within 30 s of the founding. The backup still has them.
A new backup of only nodes that were left empty passes without them too, until they are logged.

**Cause.** Only a replica of the logbook logs its restored entries. A read gives the leader's page if no replica that had the backup can be reached.

**Fix.** Restored and empty nodes found no cluster together, and `/readyz` says to restore all. To have a node log entries of a log that it does not hold would have logged them again at every restore of over three nodes.
[H-632](H-632-an-empty-node-among-restored-ones.md)'s fix served only such clusters, and is deleted.

**Test.** `TestRestoredNodesFoundNoClusterWithEmptyOnes`.
