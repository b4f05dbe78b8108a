# H-731 A second restore from one folder logged the older entries twice

**Found by** an independent test of the administrator's tools, by reading.

**How it showed.** A restored cluster is backed up into the folder that it came from, and restored again. On three real nodes, 300 entries took 300, 419 and 647 records after one, two and three restores.
A reader got each once. But the log keeps only 250,000 records, so the repeats pushed others out.

**Cause.** That folder has each older entry in the files of both clusters. A restore passed over only those that were in the log when it began.

**Fix.** It also passes over those that it has logged itself. The real nodes now have 300 each time.

**Cost.** None.

**Test.** `TestASecondRestoreFromOneBackupLogsEachEntryOnce`. Without the fix, 300 changes are logged as 401.
