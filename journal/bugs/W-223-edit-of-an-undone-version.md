# W-223 `If-Match` passes on a version that was just undone (open)

**Found by** an independent test of the core.

**How it showed.** A zone's version is undone. Within 0.4 s, before that is answered, another operator saves an edit of that version. Both get 200, in 29 races of 40. The other order would have left the same zone.

**Cause.** `directory.State.Rival` does not take an undo for a change of its act's zone or note.

**What was tried.** Ten lines there mend it, and were taken back. That function decides which records of the directory's log count. Old and new nodes would disagree in a rolling upgrade, and a replay would drop an edit that had got 200.
It needs a condition of a new kind, used only once every node knows it.

**Test.** `TestAnUndoOfAZoneFailsAConditionOnIt` is marked as expected to fail.
