# R-9 Each backup read every seal

**Found by** a review of the code.

**How it showed.** With nothing to copy, one day took 2.2 s, and ten days 7.0 s.

**Cause.** Each run compared all of the backup with its sources.

**Fix.** The backup notes how far its chain is whole. A run compares the last hour, and everything only while there is a flaw, or once the recheck has found one.

**Test.** `TestABackupComparesOnlyItsLastHourUnlessItFindsAFlaw`.

**Cost.** An old file that is deleted from the backup is missed only when the recheck comes to it. A restore still reads everything, and so does the first run into an earlier release's backup.
