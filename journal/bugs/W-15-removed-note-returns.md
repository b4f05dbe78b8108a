# W-15 A removed note came back, and a note missed its ship in the next sector

**How it showed.** With two sectors, a ship returned under a new id, its note was removed, and the note was still listed. A noted ship that came in again in the other sector had none.
A ferry's removed note returned at its 65th id.

**Cause.** Only the sector that showed the ship learned its MMSI. What a note replaced was worked out anew each time, from its last 64 ids.

**Fix.** A note's act has the vessel's MMSI, when it was last seen, and the notes that it replaces. Each book settles once what a note was written over, and keeps that.
If a second sector finds the MMSI while the first still shows the vessel, the desk goes by the first.

**Cost.** Acts have the new fields `replaces`, `mmsi` and `seen_ms`. A note that the first version logged has its MMSI only in the sectors that saw its vessel.

**Tests.** `TestARemovedNoteStaysRemoved`, `TestANoteFollowsItsMMSIIntoAnotherSector`, `TestARemovedNoteStaysRemovedThroughManyChangesOfID` and `TestANamesakeInAnotherSectorGetsNoNote`.

**Attacked.** No removed note came back in the seeded storms. A namesake in another sector gets the note once its own ship has gone: [W-31](W-31-note-on-a-namesake.md).
