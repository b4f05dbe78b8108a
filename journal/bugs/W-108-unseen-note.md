# W-108 `If-Match` let an edit destroy a note that was merged in

**Found by** an independent test of the watch.

**How it showed.** An edit of a ship's note got 200, and removed the older note of a boat that had been merged with it since the note was read.

**Cause.** A joined note's version was only its newest act.

**Fix.** A joined note lists the other acts in `joined`, and its `act` ends in a digest of them. A separate field for the version would have given 412 for ever to programs that send `act`, as the guide says. An undo takes that `act` too.

**Test.** `TestAnEditCannotReplaceANoteThatWasMergedInUnseen`.
