# S-19 While a neighbour was down, a vessel that left its waters was missing for 11 s

**How it showed.** Revision 0 lacked it until the final had seen it cross.

**Cause.** Only the final memory could end a title whose holder was silent.

**Fix.** The final now says which titles have lapsed, and which id each vessel will get. The live memory gives that id as soon as the vessel
is in the sector's waters.

**Cost.** None.

**Test.** `TestAVesselThatLeavesADeadSectorIsShownAtOnceAndRenamedOnlyOnce`.

**Attacked.** A radar track and one with an MMSI crossed in either direction, at 2, 8 and 25 m/s, 20 to 42 s after the mail had stopped. From 2 s after the crossing, revision 0 had each in every second, under one id.
