# W-330 An undo beyond a border does not list the vessel that has gone

**Found by** an independent test of W-107's fix.

**How it showed.** A merged pair crosses, the vessel whose id the track lacks vanishes, and the merge is undone. It is not listed as lost, and its partner keeps its note.
If the other vanishes, and is dark, that can be listed twice.

**Cause.** The new sector knew the merge only by its act. It had no last report of a vessel that went beyond its reach, and no title for the hidden id. And the neighbour's word on former ids and notes, from before the undo, joined the two again.

**Fix.** [Both vessels travel with the track](../merges-that-travel.md), which has the cost.

**Tests.** `TestAVesselThatLeftAMergeBeyondABorderIsLostOnceThatIsUndone`, `TestEachBoatOfAnUndoneMergeIsShownOrLostWithItsOwnNote`.
