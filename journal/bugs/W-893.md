# W-893 A note is listed under a former id

**Ended** by [a rule for guesses about identity](../guessed-identity.md). What follows is how it stood before.

**Found by** an independent check of clients' records under faults, at 0788bd47. b695ca21 broke the same row.

**How it shows.** A ship at a border was shown under a new id for 7 s after a split was undone. `GET /v1/notes` kept its note on the id before, which the picture had in `was`, and so did every replay. After outages, replays of a merge's first picture also had its two notes apart. The console looks a note up by one id, so it may lack the note meanwhile. That was not tried.

**Cause.** Not established. Live pictures can show a vessel at a border under an id that the watch does not use, which would explain the first case.

**No fix was tried.**

**Test.** `TestANoteIsListedUnderTheIDThatThePictureShows`, which stages the two ids. In two storms of 500 s they differed for one second, on a neighbour's vessel.
