# W-39 Near a border, a vessel's note was answered with another's

**Found by** the tester of the clients.

**How it showed.** Two vessels within 500 m of a border, each with a note, were merged, and that was undone. `GET /v1/tracks/ID/note` then gave one of them the other's note, in 4 pairs of 4.

**Cause.** The neighbouring sector knew only that both notes had once been on a track with that id, and the desk took the newest answer of any sector.

**Fix.** The sector that knows the vessel best says which notes are its own.

**Cost.** None.

**Test.** `TestAVesselAtABorderHasItsOwnNoteAfterAMergeIsUndone`. It failed first.
