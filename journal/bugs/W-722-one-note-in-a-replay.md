# W-722 A replay of one vessel's note gave another's, after a later merge

**Found by** an independent test of the operator's tools. 18c5b366 and f74c4fe4 have it too.

**How it showed.** Two noted vessels were merged. `GET /v1/tracks/ID/note?at_ms=` of an earlier second then gave the first vessel the second's note. After the undo, a second within the merge got 404.

**Cause.** The id was resolved by today's memory, whatever the time asked for.

**Fix.** The question goes to that second's memory, as `GET /v1/tracks/ID?at_ms=` does.

**Tests.** `TestALaterMergeChangesNoReplayOfAVesselsNote`, `TestAReplayOfOneNoteDoesNotChangeWithALaterMergeOrItsUndo`.

**Cost.** Such a request recomputes its second. An id that a vessel got only later finds no note at that time.
