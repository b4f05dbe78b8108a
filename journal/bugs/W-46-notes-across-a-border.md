# W-46 A dark vessel's note and former ids did not cross a border

**Found by** the tester of the clients.

**How it showed.** A dark craft with a note got another id 3 km from a border, by a merge or after being hidden, and sailed across. `/v1/notes` then listed the note under the dead id,
and that id no longer led to the vessel, in 12 cases of 12. A merged track was listed twice, once with only one of its texts.

**Causes.**
- Each sector moved its own copy of a note, and only one saw the change of id.
- A claim gave the vessel's id, but not its former ones.
- The desk chose between sectors' notes after each had joined them.

**Fix.** Every 5 s the sector that shows a note's vessel tells the others the note's line, if it has moved and has no MMSI. A claim carries the former ids. The desk chooses for each act, and then joins.

**Cost.** Notices have two new fields. Only the sector that showed a vessel knows of a change in the last 5 s.

**Test.** `TestNotesAndFormerIDsCrossABorder`. All four cases failed first.

**Attacked** with random merges and splits. After an undo, what the other sector had been told could outweigh the owner, and a vessel was answered with another's note.
The desk now leaves such copies out when a sector knows the vessel (`TestWhatASectorWasToldOfANoteDoesNotOutweighTheOneThatShowsItsVessel`, which failed first).
