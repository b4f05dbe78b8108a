# W-401 A merged dark boat that comes out of a gap is not known again

**Ended** by [a rule for guesses about identity](../guessed-identity.md). What follows is how it stood before.

**Found by** an independent test of undone merges, as a lead, and seen again on real nodes. One of two merged dark boats is unreported for 35 s, and returns under a new label. It gets a new id. The undo lists its old id as lost, with its note, while it is shown.

**Cause.** The watch links a newcomer by its motion only to a vessel that is lost, and the merged track stands for this one.

**Tried.** [Following both vessels of a merge](../merges-that-travel.md) mends a renumbering without a gap. A gap ends the strand that is followed.
To take up any newcomer that fits would give the id back with nothing to mark its note as unconfirmed, so we did not build that. The watch could instead remember the tracker's candidate until the undo.

**Test.** `TestAMergedBoatThatHasComeOutOfAGapHasItsNoteOnceThatIsUndone`, marked.
