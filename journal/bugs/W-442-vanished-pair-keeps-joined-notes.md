# W-442 A merged pair that vanished beyond a border kept its notes joined after the undo

**Found by** an independent test of the fix of W-330. f74c4fe4 has it too. Both were listed as lost, and both ids answered with both notes.

**Cause.** The sector that they had left had forgotten the pair, so nothing moved its copy of the second note back.

**Fix.** At an undo, a sector moves back every such copy on a track that it neither shows nor has lost. No cost is known.

**Test.** `TestAMergedPairThatVanishesBeyondABorderHasItsOwnNotesOnceThatIsUndone`.
