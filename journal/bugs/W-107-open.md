# W-107 An undone merge leaves the wrong id and note (open)

**Found by** an independent test of the watch.

**How it shows.** Two noted vessels are merged, one leaves the picture, and the merge is undone. The other keeps both notes, and may keep the wrong id. Nothing is listed as lost.

**Cause.** The watch parts only vessels that are shown, and the tracker gives the merged id for good to the one that is left.

**Tried.** Nothing yet. An undo should unlink the absent side, and list it as lost.

**Test.** `TestAVesselThatLeftWhileItWasMergedIsLostWithItsNoteOnceThatIsUndone`, marked.
