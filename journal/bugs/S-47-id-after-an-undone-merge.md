# S-47 After a merge is undone, the merged track's id can stay with the other vessel

**Open in part. Found by** the random rulings of the tester of the clients.

**How it shows.** In about one round in 40 of up to three merges and splits, all undone, a vessel has a new id and its old one is the other's. In about one in 100, a note stays with the id, and so with the wrong vessel.

**Cause.** The better seen of two merged vessels is shown, under the one id. If that is, or becomes, the other, the id passes to it, and an undo does not take it back.

**Fix, in part.** Of two that are seen equally well, the one with the id stays. To keep it when it is worse seen would show the worse estimate. To hand the id back, the memory would have to record whose it was, which has not been tried.

**Cost.** None.

**Tests.** `TestAnIDStaysWithItsVesselWhenASplitAndAMergeAreUndone` failed first. `TestAnIDStaysWithItsVesselThoughTheOtherComesToBeBetterSeenWhileTheyAreMerged` is expected to fail.
