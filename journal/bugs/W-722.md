# W-722 A later merge changes the replay of a vessel's note (open)

**Found by** an independent test of the operator's tools, which asked about the same past seconds before and after each operation. f74c4fe4 and 18c5b366 have it too.

**How it shows.** Two vessels have a note each, and are merged later. `GET /v1/tracks/ID/note?at_ms=` for a time before the merge then gives one of them the other's note. A vessel that had none gets its partner's. After an undo, a time within the merge gets 404 for that one. `/v1/notes?at_ms=`, which the console reads, stays right.

**Cause.** `NoteOn` resolves the id as it stands now, whatever time is asked for.

**No fix was tried.**

**Test.** `TestALaterMergeChangesNoReplayOfAVesselsNote` is marked as expected to fail.
