# W-331 An undo moved a sunken ship's last position back

**Found by** an independent test of W-107's fix, which caused it.

**How it showed.** A merged ship returned from a gap under new labels, sailed on alone, and sank. The undo moved its last position 700 m back, and no `lost` alert came.

**Cause.** `loseAbsent` took the end of the act's labels for the end of the vessel.

**Fix.** A last sighting is replaced only by a newer one, or if it was the partner's: that is, the partner came out of the track after it. No cost is known.

**Test.** `TestUndoingAMergeLeavesTheLossOfAShipThatHadSailedOnAlone`. On a running node the place stays within 3 m, and the alert comes.

**Renumbered with no gap,** a vessel stayed in the merged track, and was still listed where its old labels ended. [The finals now follow the vessel itself](../merges-that-travel.md): `TestAShipThatIsRenumberedWhileMergedIsLostWhereItSank`.
