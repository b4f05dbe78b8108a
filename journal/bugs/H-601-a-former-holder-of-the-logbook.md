# H-601 A node from which the logbook had moved passed for one that holds it

**Found by** an independent test of H-544's fix.

**How it showed.** After `move credentials n1 n4`, only n1 is backed up. `backup`, `verify` and `restore` succeeded, but the restored logbook ended at the move: 2 runs of 2. A backup of every node has it all.

**Cause.** `KeepCopy` leaves the node's copy in place once other nodes hold the log, and `checkHasLogbook` asked only whether that folder exists. Nothing said how far a copy reaches.

**Fix.** Every 2 s a holder that hears a leader, and has copied all that the log has, writes the time to `logbook/reach.json`. A node that is no longer a replica marks its last time as that of a move. A backup keeps the latest of its nodes'.
It has NO LOGBOOK if that is a move's, or is five minutes before the history's end, which is what a sector is allowed. So it is also noticed when the holders' backups stop and the others' go on.

**What was rejected,** on reading the code.

- Delete the copy when the node does not hold the log. That copy may be the last there is, and a backup that was begun before the move would keep its folder, and still pass.
- Compare the newest entry with the history's end. A quiet logbook would fail a sound backup.
- The time alone, without the mark. Nodes back up by their own timers, so it would have passed for five minutes after the move.

**Cost.** One small synced write every 2 s on each holder, and one optional file, which earlier releases pass over. Their own copies do not have it, and pass as before.
If the logbook has no majority for five minutes while a sector runs, `verify` of the backup fails until it has one again.

**Test.** `TestANodeFromWhichTheLogbookHasMovedDoesNotPassForOneThatHoldsIt`. It asked whether the folder exists, and now asks what `verify` does.
On four real nodes, the former holder's backup passed `verify` at b695ca21, in its old folder and in a new one. Both now fail, and the old one passes once the new holder is added.
