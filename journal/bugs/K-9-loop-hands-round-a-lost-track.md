# K-9 A loop hands round a lost track

**Found by** the sweep of random coasts.

**How it showed.** `random` 71058 had gross errors, and `varied` 120571 had 2.2% outside the bound.

**Fix.** What only a suspect loop holds is `unchecked`, and turned copies of a hung tracker are left out ([details](../false-witnesses.md)).

**The last second** outside its bound was of a track that two receivers and two radars passed on. It was flagged only if every source was suspect. But sources that are one witness may all have the track from one of them,
so one suspect source is now enough, unless a broadcast vouches.

**Cost.** `patchy` has 3.6% `unchecked`, for 2.5, and `few+hulls` 0.8 for 0.4.

**Test.** `TestTurnedCopiesOfAHungTrackersFleetAreLeftOut` and `TestWhatOnlyAFaultyLoopHoldsIsUnchecked`.
