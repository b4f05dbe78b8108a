# W-334 A lost dark boat is erased when a boat turns up just over the border (open)

**Found by** an independent test of the borders. 20d1e383 has it too. A noted boat at 20 m/s vanishes 2.6 km before the border. After 150 s one appears 400 m beyond it, 900 m off that line. It gets a new id and no note, yet the old id leaves `/v1/lost` and answers 404. At 700 m off it gets the old id, and at 1,000 m the old id stays lost.

**Cause.** At 900 m the first sector's tracker takes 9 s to give the newcomer the old id, and its watch then ends the loss. By then the second sector has claimed the boat under a new id. The first yields to that claim 4 s later, and the second never learns of the match.

**Considered, and not built.** The watch could list the boat as lost again when its id passes into a neighbour's track, but it has dropped the last fix by then. Or the match could be told in a notice, but notices come from the finals, which take the neighbour's id first. Neither is small, and there was no time to judge them.

**Test.** `TestALostBoatIsNotErasedByOneThatTurnsUpOverTheBorder`, marked.
