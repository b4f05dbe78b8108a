# H-104 A restore passed without a sector

**Found by** an independent test of history.

**Cause.** Sectors were taken from the folders.

**Fix.** They come from the shape and divisions. Going on without one needs `found`.

**Test.** `backup.txtar`.
