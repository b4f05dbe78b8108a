# H-542 A backup failed on a machine whose clock was ahead

**Found by** an independent test of the administrator's tools, by reading. It came with [H-400](H-400-a-backup-passed-five-minutes-behind.md).

**How it showed.** With the machine 35 s ahead of the log, `backup` waited 20 s and failed on a fresh copy. With the machine behind, a stale copy passed.

**Cause.** It compared the times of files, which are the machine's, with those of history, which are the log's.

**Fix.** A node saves the agreed time in `log/clock` every 10 s. That file's content and its own time give the difference between the two clocks.

**Test.** `TestABackupGoesByTheLogsClockAndNotItsMachines`. A real node that is 35 s behind its machine is now backed up.

**Cost.** None.
