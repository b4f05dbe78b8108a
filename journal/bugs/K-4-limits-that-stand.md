# K-4, K-29, K-60, K-61: Limits that stand

**Found by** a review of the guides against the brief, and by runs of the fault checker. Each has a marked test, which we have seen fail.

| bug | how it shows | why it stands | test |
| --- | --- | --- | --- |
| K-4 | A report that only two nodes had is gone once both have lost their disks | No copy is left: see [K-4](K-4-two-bad-disks.md) | `TestAReportOutlastsTheLossOfTheLargerCentre` |
| K-29 | With one replica dead and one rebooted, no report gets a verdict | A rebooted machine cannot tell that its disk was not rolled back. To go on could lose acknowledged reports | `TestOneDeadAndOneRebootedReplicaStopNoSector` |
| K-60 | Anyone who reaches a feed's port reads it | Those formats have no credentials. Ended for TCP by [certificates](../scoped-tokens.md); UDP stands | `TestAReaderWithoutCredentialsGetsNoFeed` |
| K-61 | A fix that is ten minutes old is counted, and not reported | Ended by [late fixes](../late-fixes.md). A radar that moves is still refused | |
