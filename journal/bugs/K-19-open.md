# K-19 After a crossing, an undone merge gives one vessel a new id (open)

**Found by** a review of [merges](../merges.md).

**Cause.** A claim has the merged track's id alone. It would need each vessel's id and labels.

**Tried.** Nothing yet.

**Test.** `TestAMergeThatIsUndoneBeyondABorderGivesBothIDsBack`, marked. So is `TestASplitOfAMergedTrackGivesBackANoteThatAnEditReplaced`, in which a split leaves one vessel with no note.
