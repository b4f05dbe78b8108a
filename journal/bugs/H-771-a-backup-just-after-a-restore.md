# H-771 A backup just after a restore passes without the restored logbook (open)

**Found by** an independent test of H-601's fix. b695ca21 has it too.

**How it shows.** A backup into a new folder, 2 to 4 s after a restored cluster starts, passes `verify`, and has none of the logbook's restored entries. If a node that was left empty leads the logbook, that lasts 30 s. The next run mends it.

**Cause.** A holder notes that its copy is whole once it has copied the new log, before that has the backup's entries. A backup does not read `logbook-restored`.

**Test.** `TestARestoredNodesCopyOfTheLogbookPassesOnlyOnceItIsWhole` is marked as expected to fail.
