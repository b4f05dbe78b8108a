# K-9 A loop hands round a lost track (partly open)

**Found by** the sweep of random coasts.

**How it showed.** `random` 71058 had gross errors, and `varied` 120571 had 2.2% outside the bound.

**Fix.** What only a suspect loop holds is `unchecked`, and turned copies of a hung tracker are left out ([details](../false-witnesses.md)).

**What is left.** 71058 has no gross error, but one track is outside its bound for one second without the flag. That second was not traced.

**Test.** `TestTurnedCopiesOfAHungTrackersFleetAreLeftOut`. `TestWhatOnlyAFaultyLoopHoldsIsUnchecked` is marked as expected to fail.
