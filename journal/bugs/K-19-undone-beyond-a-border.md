# K-19 After a crossing, an undone merge gave one vessel a new id

**Found by** a review of [merges](../merges.md).

**How it showed.** A merged track crossed a border, and the merge was undone there. Also, to split a merged track whose note had been edited left one vessel with no note.

**Cause.** A claim has the merged track's id alone. And only an undo restored notes.

**Fix.** Every sector has the act, which names both ids and their labels, so the claim needs no more: [W-107's fix](W-107-vessel-leaves-a-merge.md) gives the id back.
A split restores the notes of each merge whose labels it puts on opposite sides.

**Tests.** `TestAMergeThatIsUndoneBeyondABorderGivesBothIDsBack` and `TestASplitOfAMergedTrackGivesBackANoteThatAnEditReplaced`.
