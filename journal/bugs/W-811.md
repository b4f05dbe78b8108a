# W-811 After an upgrade, a replay of one vessel's note can give another's

**Ended** by [answering the past from its own second](../answering-the-past.md). What follows is how it stood before.

**Found by** an independent test of the fix of [W-722](W-722-one-note-in-a-replay.md).

**How it shows.** Two vessels were merged 2 or 3 s after some second. After a rolling upgrade, `GET /v1/tracks/ID/note?at_ms=` of that second gave one the other's note, with no `complete_from_ms`. `GET /v1/notes` stayed right.

**Cause.** History cannot recompute that second, so the next checkpoint answers. `NoteOn` resolves the id as that has it, and not by who held each note then.

**No fix was tried.**

**Test.** `TestAReplayThatCannotBeRecomputedGivesEachVesselItsOwnNote` is marked as expected to fail.
