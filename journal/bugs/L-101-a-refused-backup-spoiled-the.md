# L-101 (also R-1) A refused backup spoiled the good one

**Found by** an independent test of the log.

**Cause.** The directory was copied after any error.

**Fix.** A backup names its cluster. Another is refused before any write, unless it has the backup's last stretches.

**Test.** `backup.txtar`.
