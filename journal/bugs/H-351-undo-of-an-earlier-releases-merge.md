# H-351 A merge from before the upgrade is still undone wrongly (open)

**Found by** an independent test of upgrades, on running nodes, from both 18c5b366 and 20d1e383. It is a gap in the fix of W-107, and no regression.

**How it shows.** Two dark vessels are merged, and the first one's reports end. The cluster is upgraded, and the merge undone. The second keeps the first's id and both notes, and the first is not in `/v1/lost`.

**Cause.** Earlier releases stored a merge without `ruling.IDs`, so `isJustUndoneAt` is false.

**Fix.** None has been tried, for lack of time. The ids of the act's `Tracks` could fill the field.

**Test.** `TestAVesselThatLeftAnEarlierReleasesMergeIsLostOnceThatIsUndone` is expected to fail, for either vessel. It runs no earlier release, but empties the ids in a snapshot. It passes if they are kept.

**Lead.** Without an earlier release, a vessel that went after the pair had crossed a border also left both notes on its partner, and was not listed. See [W-330](W-330-undo-beyond-a-border-loses-a-vessel.md).
