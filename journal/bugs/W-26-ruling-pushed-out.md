# W-26 A merge that was in use was pushed out by merges that no longer were

**How it showed.** After 256 more merges or splits anywhere on the coast, a confirmed merge lapsed in silence, though all of those were about vessels that had gone.

**Cause.** A sector kept the newest 256.

**Fix.** It drops the one whose two parts it has not had reports of for longest.

**Cost.** None. The bound is still 256, and it still works in silence. A sector that has not yet seen a vessel counts its ruling from the time of the act, so one that old can lapse at a border.

**Test.** `TestAMergeOutlastsAnyNumberOfRulingsOnVesselsThatHaveGone`.
