# H-461: After a restore that lacked room, older history was called expired

**Found by** an independent test of the fix of [H-434](H-434-a-backup-outgrew-the-disk.md), which caused it.

**How it showed.** Every node refused evidence of the time that one restore had left out, though other nodes had it, or a second restore had added it.

**Cause.** The restore noted its cut as the beginning of history. That never moves back, and the latest of any node counts.

**Fix.** What is left out is a gap like any other: another node or another restore fills it, and otherwise it counts as lost until it expires.

**Test.** `TestTheNewestOfABackupThatHasOutgrownTheDiskIsRestored`. It had required the short copy to pass for whole, which was the bug. It now requires that of the second restore. The finder's script passes in both its forms. With all three disks too small, the cluster became ready, and listed a gap.
