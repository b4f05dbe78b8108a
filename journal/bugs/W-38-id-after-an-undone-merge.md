# W-38 After a merge was undone, a vessel's id meant the other vessel

**Found by** the tester of the clients.

**How it showed.** Two vessels that had passed from one radar to another were merged by mistake, and that was undone. In 11 pairs of 24, one came back under a new id, and its old id still meant the other:
its distress alert marked that one, and a note written by the old id replaced that one's.

**Cause.** A parted vessel gets its old id back only while it has the strand that the id was made from. The watch gave a vessel its past back only under the very same id.

**Fix.** For 30 s after an undo or a split, the watch looks for the new track that has taken one side's labels from the merged one, and gives it that side's id as a former one, with its past.

**Cost.** None.

**Test.** `TestEachIDMeansItsOwnVesselAgainAfterAMergeIsUndone`, of which 10 cases in 12 failed first.

**Attacked.** A half that was split off before the merge was missed ([W-55](W-55-parted-into-an-older-track.md)). So was a side whose labels had all changed during the merge, which now takes its own id back
([S-47](S-47-id-after-an-undone-merge.md), `TestEachIDMeansItsOwnVesselAgainThoughAllItsLabelsChangedWhileItWasMerged`).
