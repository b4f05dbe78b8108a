# W-223 `If-Match` passes on a version that was just undone

**Found by** an independent test of the core.

**How it showed.** A zone's version is undone. Within 0.4 s, before that is answered, another operator saves an edit of that version. Both get 200, in 29 races of 40. The other order would have left the same zone.

**Cause.** `directory.State.Rival` does not take an undo for a change of its act's zone or note.

**What was tried.** Ten lines there mend it, and were taken back. That function decides which records of the directory's log count. Old and new nodes would disagree in a rolling upgrade, and a replay would drop an edit that had got 200.

**Fix.** Facts already make such a condition, and every release judges them alike. An undo logs the fact that its act is undone, and a write with `If-Match` is refused by that fact of what it replaces.
`If-Match: *` was not checked at the commit at all. It now fails after a removal or an undo, and tries again after any other rival.

**Cost.** One fact for an hour. An undo through a node that has yet to be upgraded logs none.

**Test.** `TestIfMatchHoldsAtTheCommit`.
