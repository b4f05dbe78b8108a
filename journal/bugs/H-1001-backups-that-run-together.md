# Backups that ran together damaged each other, and exited 0

**Found by** a scripted trial of the real programs.

**How it showed.** Three nodes were backed up into one place at once. Stretches then lacked their checkpoints, and `restore` dropped them with their reports.

**Cause.** Replicas' checkpoints differ. Each process deleted the other's as surplus, under a lock that held only within a process.

**Fix.** Runs copy into drafts side by side, and take a file lock to put a stretch in its place, or to replace the shape, the forks or a note (`backups/turn.go`). A run that then finds another's copy there keeps that. A lock around the whole run was rejected: a first backup of days would fail every other node's timer.
For backups that are damaged already, `restore` keeps a stretch that lacks only its checkpoint, as if it had been thinned, and says so. It also accepts a new disk's `lost+found`.

**Tests.** `TestBackupsThatRunTogetherLeaveAWholeCopy`, `TestARestoreKeepsTheReportsOfAStretchThatLacksItsCheckpoint`.

**Cost.** A run that hangs while it places a stretch fails the others after 20 s. A run of 0.9.0 takes no such lock, so until every node's timer has the new program, the old damage can still happen. The next run mends it.
