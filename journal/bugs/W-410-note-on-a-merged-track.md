# W-410 A note that was written on a merged track stayed confirmed once its vessels parted

**Found by** an independent test of the core. Two ships were merged, a note was written, and the merge was undone or split. The first ship had the note, confirmed, unless the second had had a note too.

**Cause.** Only an edit that had replaced the other vessel's note was doubted.

**Fix.** Every note that was written on the merged track is, until it is written again. It costs a flag in the book.

**Test.** `TestANoteThatIsFirstWrittenOnAMergedTrackIsUnconfirmedOnceThatIsUndone`.
