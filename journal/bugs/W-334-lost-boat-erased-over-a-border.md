# W-334 A lost dark boat is erased when a boat turns up just over the border

**Found by** an independent test of the borders. 20d1e383 has it too. A noted boat at 20 m/s vanishes 2.6 km before the border. After 150 s one appears 400 m beyond it, 900 m off that line. It gets a new id and no note, yet the old id leaves `/v1/lost` and answers 404. At 700 m off it gets the old id, and at 1,000 m the old id stays lost.

**Cause.** At 900 m the first sector's tracker takes 9 s to give the newcomer the old id, and its watch then ends the loss. By then the second sector has claimed the boat under a new id. The first yields to that claim 4 s later, and the second never learns of the match.

Random gaps at a border showed two more ways, in 5 of 3,200 boats. A boat that came back beyond the border for some seconds was forgotten there as a false echo. And a final's word that an id was back ended the loss, though no live step had it.

**Fix.** A watch gives up a vessel only on another watch's word that it keeps the id (`alerts/custody.go`). Until then the neighbour's track carries the loss, and notices ask the neighbour to take the match, and so the note.
If the track goes first, the boat is lost again. An id that lasted 15 s in any sector is no false echo. None of the 3,200 is now erased.

**Cost.** Three more lists in notices. A vessel that returns beyond a border can stay in `/v1/lost` some seconds longer.

**What failed.** At first only a vessel that returned as a neighbour's carried its loss. But this boat is the first sector's own for 6 s.

**Tests.** `TestALostBoatIsNotErasedByOneThatTurnsUpOverTheBorder`, `TestABorderLosesNoBoatOrNoteInAGap`, `TestABoatThatIsBackForSomeSecondsAtABorderIsLostOnce`.
