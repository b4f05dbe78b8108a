# K-4, K-29, K-40, K-60, K-61, K-65: Limits that stand

**Found by** a review of the guides against the brief, and by runs of the fault checker. Each has a marked test, which we have seen fail.

| bug | how it shows | why it stands | test |
| --- | --- | --- | --- |
| K-4 | A report that only two nodes had is gone once both have lost their disks | No copy is left | `TestAReportOutlastsTheLossOfTheLargerCentre` |
| K-29 | With one replica dead and one rebooted, no report gets a verdict | A rebooted machine cannot tell that its disk was not rolled back. To go on could lose acknowledged reports | `TestOneDeadAndOneRebootedReplicaStopNoSector` |
| K-40 | After every machine stood still for 20 s, a report from before is accepted, with `clock_doubt_ms` | A wrong leap of the clocks gives the same input | `TestAfterAStandstillNoLateReportIsAccepted` |
| K-60 | Anyone who reaches a feed's port reads it | Those formats have no credentials | `TestAReaderWithoutCredentialsGetsNoFeed` |
| K-61 | A fix that is ten minutes old is counted, and not reported | Such sensors would be a new feature | `TestASatellitesFixIsReported` |
| K-65 | An emptied node was ready with 87 files of history of 384 | It is ready only while a majority has all history, so one more failed disk loses nothing. To wait could keep it out for hours. No change was tried | `TestAnEmptiedNodeIsReadyOnlyWithItsHistory` |
