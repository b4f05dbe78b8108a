# S-330 A merge that is undone beyond a border shows one vessel twice for 13 s

**Found by** an independent test of undone merges. 20d1e383 has it too. One of the two tracks has `border`, and the other lacks the note.

**Cause.** Only a shown id's title is given away. The merged id's stays with the first sector, which shows it again at the undo. The second has no claim for it, lets it lapse, and shows the vessel under a new id until the claim comes.

**Fix.** The hidden id has a claim of its own, without labels, so its title changes hands with the track's. [Merges that travel](../merges-that-travel.md) has the design and the cost.

**Tests.** `TestAMergeThatIsUndoneBeyondABorderLeavesTwoTracks`, `TestEachBoatOfAnUndoneMergeIsShownOrLostWithItsOwnNote`.
