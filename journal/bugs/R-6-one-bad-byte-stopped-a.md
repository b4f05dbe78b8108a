# R-6 One bad byte stopped a restore

**Found by** a review of the code.

**Cause.** A backup had one copy of the directory.

**Fix.** It has a spare. With both damaged, history is restored without the permit.

**Test.** `backup.txtar`.
