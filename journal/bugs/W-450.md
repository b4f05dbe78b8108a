# W-450 A quarantined site moved a true call's alert

**Found by** an independent test of the latest fixes.

**How it showed.** Its repeats of a sound site's calls moved their alerts by up to 58 km, and nothing said why. The fix of K-22 caused this.

**Cause.** Its call was merged with the sound one, as any repeat is.

**Fix.** It stands apart and marked, and moves only a caller that no sound site has heard. A sound site's first word of such a caller raises a new alert.

**Test.** `TestAQuarantinedSiteDoesNotMoveACallThatASoundOneHears`.

**Cost.** Such a call is worded twice in its alert.
