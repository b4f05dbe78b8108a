# W-38 After a merge was undone, a vessel's id meant the other vessel

**Found by** the tester of the clients.

**How it showed.** Two vessels that had passed from one radar to another were merged by mistake, and that was undone. In 11 pairs of 24, one came back under a new id, and its old id still meant the other:
its distress alert marked that one, and a note written by the old id replaced that one's.

**Cause.** A parted vessel gets its old id back only while it has the strand that the id was made from. The watch gave a vessel its past back only under the very same id.

**Fix.** For 30 s after an undo or a split, the watch looks for the new track that has taken one side's labels from the merged one, and gives it that side's id as a former one, with its past.

**Cost.** None. If all of a side's labels have changed during the merge, its old id still means the merged track.

**Test.** `TestEachIDMeansItsOwnVesselAgainAfterAMergeIsUndone`, of which 10 cases in 12 failed first.
