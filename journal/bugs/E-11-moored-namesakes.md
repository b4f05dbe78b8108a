# E-11 Two moored vessels with one MMSI were sent as one that jumped

**How it showed.** Two vessels 4 km apart each sent 111111111 every three minutes, and one label jumped between them.

**Cause.** Any vessel was allowed 40 m/s and 2 km, and the first holder that could have got there was taken.

**Fix.** While a holder is still reported, its reach goes by the speeds that both messages state, and the nearest holder is taken. One
that is overdue may have gone anywhere, so a vessel that moved unheard keeps its label.

**Cost.** A position that is wrong by over some 700 m is reported as a second vessel until it is overdue. That took 2 km before.
Namesakes nearer than that still share a label.

**Test.** `TestTwoMooredVesselsWithOneMMSIAreBothReported` and `TestAMooredVesselThatHasMovedUnheardKeepsItsLabel`.

**Attacked.** Two, three and five moored namesakes, 1 to 20 km apart and 1 or 30 s after each other, each kept a label of their own.
