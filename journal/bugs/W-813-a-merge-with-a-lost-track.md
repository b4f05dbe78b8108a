# W-813 A merge with a lost track hid the next vessel to get its label

**Found by** an independent test of [W-752](W-752-merge-after-an-outage.md)'s fix.

**How it showed.** An operator confirmed a merge after its second track had left the picture, and got 200. The sites then gave that label to another boat, 0.3 to 4 km off. In 4 cases of 4, that boat was never shown.

**Cause.** A lost track was refused only if the request named no reports. Otherwise its side was saved without positions, so the ruling took the label's next report, wherever that lay.

**Fix.** Both tracks of a merge must have sources in the newest picture, as that of a split must. On real nodes the merge now gets 400, and all 4 boats are shown.

**Cost.** A track cannot be merged while it is lost. Merges that were saved without positions stay as they are, until they end or are undone.

**Test.** `TestAMergeWithALostTrackHidesNoVesselThatGetsItsLabel` fails without the fix.
