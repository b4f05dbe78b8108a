# W-26 A merge that is in use can be pushed out by other merges

**Open in part.**

**How it showed.** After 256 more merges or splits anywhere on the coast, a confirmed merge lapsed in silence, though all of those were about vessels that had gone.

**Cause.** A sector kept the newest 256.

**Fix.** It drops the one whose two parts it has not had reports of for longest. That costs nothing.

**What is left.** With 256 in use at once, one more still ends one of them in silence. And a sector that has not yet seen a vessel counts its ruling from the time of the act,
so one that 256 others have followed can lapse at a border. To refuse the act instead, the desk would have to ask every sector which rulings it still uses.

**Tests.** `TestAMergeOutlastsAnyNumberOfRulingsOnVesselsThatHaveGone`, and `TestOneMergeTooManyEndsNoneThatIsInUse`, marked as expected to fail.
