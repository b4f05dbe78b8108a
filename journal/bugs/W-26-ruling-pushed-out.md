# W-26 A merge that was in use could be pushed out by other merges

**How it showed.** After 256 more merges or splits anywhere on the coast, a confirmed merge lapsed in silence.

**Cause.** A sector kept the newest 256. A first fix dropped the one that it had least use for, but no one sector can tell that: it sees only its own vessels. And with all 256 in use, one still ended.

**Fix.** The desk asks every sector when it last had use for each ruling. If 256 stand, a new one ends one that none has used for 10 minutes, and its act says so in `replaces`. If there is none, it is refused.
A sector has room for 512, so that writes which cross on different nodes end nothing.

**Cost.** A node has at most 8 merges and splits under way at once. One that is too many gets a 400. A sector still drops its stalest beyond 512, which takes a recording, or more than 32 nodes writing at once.

**Test.** `TestAMergeTooManyIsRefusedUntilAnotherIsUndoneOrOutOfUse`, `TestOneMergeTooManyEndsNoneThatIsInUse`, `TestAMergeOutlastsAnyNumberOfRulingsOnVesselsThatHaveGone`.

**Attacked.** The desk took the time from the sector that was furthest on. So a ruling seemed idle, and was ended, if the one sector that used it was ten minutes behind, or ran a version that does not say what it uses.
It now goes by the sector that is furthest behind, and so refuses (`TestNoMergeIsEndedWhileASectorCannotSayThatItIsIdle`).
