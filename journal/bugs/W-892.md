# W-892 A replay of notes changes after later merges are undone

**Ended** by [answering the past from its own second](../answering-the-past.md). What follows is how it stood before.

**Found by** an independent check of clients' records under faults, at 0788bd47. b695ca21 broke the same rows, but [W-702](W-702-notes-in-a-replay.md) would explain that.

**How it shows.** A pair was merged in one sector, crossed a border, and was parted and merged again among partitions. Replays of the 22 s before it crossed had one joined note at first. After the third undo they had two, one on an id that the picture has only in `was`. No text was lost.

**Cause.** A note remembers its first holder and its newest, 64 in all. A sector that sees the pair across a border, and learns of an undo late, adds a dozen or more each time. A replay of a forgotten second then takes the first holder.

That was shown on a simulated clock, where the test passes with a larger `mostHoldings`. The storm's nodes were not kept, so that it had the same cause is inferred.

**No fix was tried.**

**Test.** `TestAReplayOfNotesOutlastsLaterMergesThatAreUndoneWhileMailIsStopped` is marked as expected to fail.
