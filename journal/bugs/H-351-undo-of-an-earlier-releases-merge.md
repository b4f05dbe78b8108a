# H-351 A merge from before the upgrade was undone wrongly

**Found by** an independent test of upgrades, on running nodes, from both 18c5b366 and 20d1e383. It is a gap in the fix of W-107, and no regression.

**How it shows.** Two dark vessels are merged, and the first one's reports end. The cluster is upgraded, and the merge undone. The second keeps the first's id and both notes, and the first is not in `/v1/lost`.

**Cause.** Earlier releases stored a merge without `ruling.IDs`, so `isJustUndoneAt` is false.

**Fix.** A sector that opens a snapshot fills them from the act, which the watch keeps while the merge stands. No cost is known.

**Test.** `TestAVesselThatLeftAnEarlierReleasesMergeIsLostOnceThatIsUndone`. It runs no earlier release, but empties the ids in a snapshot.
