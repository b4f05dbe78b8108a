# E-154 Old reports filled the disk, and a call was lost

**Found by** an independent test of the clients and connectors.

**How it showed.** After an outage and a clean restart, the old reports were sent and the call was not.

**Cause.** Room was made only for `--spool-mib`, and a failed write was never tried again.

**Fix.** On a full disk the oldest reports make room. An unwritten call is tried again each second and at the end, when a failure makes the agent exit with an error.

**Test.** `TestOldReportsMakeRoomOnAFullDiskAndACallIsWrittenOnceItCanBe`.

**Cost.** If another program keeps the disk full, the backlog of reports is given up bit by bit.
