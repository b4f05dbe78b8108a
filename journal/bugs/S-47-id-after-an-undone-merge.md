# S-47 After a merge is undone, the merged track's id can stay with the other vessel

**Found by** the random rulings of the tester of the clients.

**How it showed.** In about one round in 40 of up to three merges and splits, all undone, a vessel had a new id and its old one was the other's. In about one in 100, a note stayed with the wrong vessel.

**Causes.** The better seen of two merged vessels is shown, under the one id. If that was, or became, the other, the id passed to it, and an undo did not take it back.
And a second merge gave a note all the labels of the first as its own.

**First fix.** Of two that are seen equally well, the one with the id stays. Each merged vessel remembers the id that it came with, and takes it back when they part.
If a split is undone meanwhile, the older half's id is remembered. A note keeps the labels that it had. Of 900 seeded rounds of two or three acts, 45 failed before, and 5 of those still do.

**What that left.** All five mix splits and merges. A half can rejoin its vessel over 1 km from the track that it was merged with, which is further than the watch looks. Or both halves' ids can have passed to other tracks.
What a vessel was called before a merge is not handed over, so after an upgrade or a skip only the watch gives it back, by its labels.

**Fix.** [A merge is now a link](../merges.md) between two vessels that keep their own ids, which replaces the first fix.

**Tests.** `TestAnIDStaysWithItsVesselWhenASplitAndAMergeAreUndone`, `TestAnIDStaysWithItsVesselThoughTheOtherComesToBeBetterSeenWhileTheyAreMerged` and `TestIDsAndNotesAreBackOnceRandomRulingsAreUndone` failed first.
`TestIDsAndNotesAreBackOnceTheWorstRandomRulingsAreUndone` failed until the link. `tracking/link_test.go` has the rest.
