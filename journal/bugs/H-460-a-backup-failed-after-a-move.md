# H-460: After a move, a healthy node's backup failed

**Found by** an independent test of the fix of [H-400](H-400-a-backup-passed-five-minutes-behind.md), which caused it.

**How it showed.** A node from which a sector had moved waited 20 s and failed, unless another node's backup had just run.

**Cause.** A node keeps the old history of such a sector, and its backup wanted that sector to be fresh too.

**Fix.** The node notes in `history/SECTOR/moved` that it holds the sector no longer. Such a sector is allowed five minutes, as before H-400.

**Tests.** `TestABackupKnowsWhetherItsNodeStillHoldsASector`, and `TestABackupThatEndsLongBeforeItsNodeLastRanFails`. The finder's script now passes.

**Cost.** One empty file.
