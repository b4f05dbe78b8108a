# W-107 An undone merge left the wrong id and note

**Found by** an independent test of the watch.

**How it showed.** Two noted vessels were merged, one left the picture, and the merge was undone. The other kept both notes, and could keep the wrong id. Nothing was listed as lost.

**Cause.** The watch parted only vessels that were shown, and the tracker gave the merged id for good to the one that was left. Neither was told of an undo: the ruling merely ended.

**Fix.** A ruling keeps its two ids, and for 30 s after an undo the sector passes it on as such. The tracker gives the vessel that is left its own id (`giveIDsBack`).
The watch lists the other as lost, with its note, at its own last report and not at the merged track's (`loseAbsent`).

**What failed.** To unlink the id was not enough: a note stayed with its last holder while that was shown. And a vessel that left within 15 s of the undo was sought at its partner's place, since the finals had not yet shown its absence.

**Cost.** Two ids in each stored merge. A merge that an earlier release stored has none, and is undone as before.

**Test.** `TestAVesselThatLeftWhileItWasMergedIsLostWithItsNoteOnceThatIsUndone`, for either vessel and absences of 2 to 700 s. The case that first showed it passes on a running node.
