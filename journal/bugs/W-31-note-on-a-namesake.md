# W-31 A note passes to a namesake in another sector once its own ship has gone

**Open.**

**How it shows.** A ship has a note. A second ship takes up its MMSI in another sector, and rightly gets none. When the first is no longer shown, the second has the note. Within one sector it does not.

**Cause.** A sector knows only when the operator saw the ship, and not how long another sector went on showing it. The desk prefers the first sector only while that shows the ship.

**What was considered.** The desk could compare when the first sector last saw the ship with when the second got its own. But a ship that crosses a border while the mail is stopped is also seen by both at once,
and would then lose its note. So that needs positions too, and has not been built.

**Test.** `TestANoteDoesNotPassToANamesakeInAnotherSectorWhenItsShipLeaves`, marked as expected to fail.
