# L-106 (also R-4) A failed restore let nodes found an empty cluster

**Found by** an independent test of the log.

**Cause.** The permit was written first.

**Fix.** It is written last.

**Test.** `backup.txtar`.
