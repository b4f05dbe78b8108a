# H-720 The backup of a running node that was cut off passed, up to a minute behind

**Found by** an independent test of the operator's tools.

**How it showed.** One node of three runs with its link down. `backup` of it succeeded at once, up to 51 s behind: 8 runs of 8. After a restore, 432 of 792 acknowledged reports were gone, and a token that had been revoked 40 s before the backup worked again.

**Cause.** [H-400](H-400-a-backup-passed-five-minutes-behind.md)'s check took a node that had not written its log for 3 s for one that had stopped, and held the copy against that last write. A node that is cut off writes none.

**Fix.** A node runs while it holds the lock on its logs, even if it hangs, and its copy is then held against the present. One that has stopped ran until it last saved its clock, if that is later than its last record.

**Cost.** The backup of a node that runs without a majority waits 20 s and fails, though it has copied all that there is.
To test the lock, a backup shares it for some microseconds. A node that starts in just those is told that its directory is in use, and must be started again.

**Test.** `TestABackupOfANodeThatHasRunWithoutLoggingFails` failed first. On the real nodes, all 8 backups now fail, and all 8 succeed without the cut.
