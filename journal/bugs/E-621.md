# E-621 A repeated call, truly cancelled, raises a false emergency over a slow link (open)

**Found by** an independent test of the fix of [E-590](E-590.md), which brought it.

**How it shows.** A ship calls twice, 3 s apart, and cancels. Two sites hear it all, and one's link takes 7 s. A new alert says that a call came after the cancellation, and that their order is in doubt. Nothing is hidden.

**Cause.** A standing call keeps only its newest time, so `haveTransmission` does not know the slow site's copy of the first.

**Why it stays.** No fix has been tried. To undo the agent's change would hide renewed calls again ([E-592](E-592.md), [W-591](W-591.md)), which is worse.

**Test.** `TestASlowSitesCopiesOfARepeatedCallLeaveItCancelled`, which is marked as expected to fail.
