# W-470 A MAYDAY text ended a ship's true alert, after a quarantined site had misplaced it

**Found by** an independent test of W-450's fix, which caused it. No release had it.

**How it showed.** A quarantined site put a DSC call 54 km off, and a sound one gave the true place. After a text with no position, no open alert had that place.

**Cause.** Such a call went to the caller's oldest condition, which was the quarantined site's.

**Fix.** A sound site's call goes to such a condition only if no other fits. On real nodes, all four ships keep an open alert at the true place, where two did. No cost is known.

**Test.** `TestACallWithNoPositionKeepsTheOneThatASoundSiteHeard`.
