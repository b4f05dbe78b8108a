# H-601 A node from which the logbook has moved passes for one that holds it

**Open. Found by** an independent test of H-544's fix.

**How it shows.** After `move credentials n1 n4`, only n1 is backed up. `backup`, `verify` and `restore` succeed, but the restored logbook ends at the move: 2 runs of 2. A backup of every node has it all.

**Cause.** `KeepCopy` leaves the node's copy in place once other nodes hold the log, and `checkHasLogbook` asks only whether that folder exists. Nothing says how far a copy reaches.

**What was considered.** Each was rejected on reading the code, and none was built.

- Delete the copy when the node does not hold the log. `Log.Span` says the same of a node that has restarted and not caught up, whose copy may be the last there is. A backup that was begun before the move would also keep its folder, and still pass.
- Compare the newest entry with the history's end. A quiet logbook would fail a sound backup.
- Have each holder store the time up to which its copy is whole, and `verify` compare that with the history's end. This would mend both cases. It changes the stored format, and needs a rule for earlier releases' nodes and backups, which have no such time.

**Test.** `TestANodeFromWhichTheLogbookHasMovedDoesNotPassForOneThatHoldsIt`, marked as expected to fail.
