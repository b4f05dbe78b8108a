# W-31 A note passed to a namesake in another sector once its own ship had gone

**How it showed.** A ship had a note. A second ship took up its MMSI in another sector, and rightly got none. When the first was no longer shown, the second had the note, and a note written on it replaced the first's.

**Cause.** A sector knew only when the operator had seen the ship, and not how long another sector went on showing it.

**Fix.** Every 5 s a sector tells the others where its ships with notes are. One that has given the note later, to a vessel that was over 5 km away at the time, gives it back, and remembers that vessel as a namesake.
A ship that crosses a border is near, or has the same id, so it keeps its note.

**Cost.** A new field in notices, of about 120 bytes for each noted ship. If no mail passes in all the time that both ships are shown, nothing tells the namesake from a ship that has come back.

**Test.** `TestANoteDoesNotPassToANamesakeInAnotherSectorWhenItsShipLeaves`. Its stage carries the sectors' notices, as a node does. The desk's other tests go without, since notices could hide a wrong answer that they look for.

**Attacked.** A real ship could lose its note for good. A sector that had been paused told where the ship was minutes before, and it had since sailed over 5 km into the next. The distance now grows by 30 m for each second
since the ship was seen (`TestAShipKeepsItsNoteWhenAPausedSectorTellsWhereItWas`).
