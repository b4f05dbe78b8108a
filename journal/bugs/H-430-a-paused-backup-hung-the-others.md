# H-430: A paused backup hung the others, and the place then lacked revocations

**Found by** an independent test of the administrator's tools. The hang came with [H-320](H-320-backups-overwrote-each-other.md)'s lock.

**How it showed.** One run was paused in its turn. The others copied their history, and waited for ever. The place passed `verify`, and a restore revived a token that had been revoked 80 s before its end.

**Cause.** A run copied the directory last, and only in its turn. Any run that was cut short left new history beside an old directory.

**Fix.** A run first saves the directory as a deposit, under a name of its own, which needs no turn. A restore takes the deposits too, and the next turn folds them in. A run fails after 20 s without a turn.

**Not chosen.** To take the turn first: one hung run would then stop the copying of history too.

**Tests.** `backups-at-once.txtar` and `TestABackupDoesNotWaitForEverForOneThatHangs`. Without the fix that fails. With it, the finder's script passes on the real programs.

**Cost.** One more small file is written in each run. An older program's `restore` passes over a deposit.
