# H-105 Replays lost their sources after going back

**Found by** an independent test of history.

**Cause.** A foreign cursor was reused.

**Fix.** It never is.

**Test.** `TestAfterGoingBackFromAnUpgradeAPictureDoesNotDependOnTheRequestBefore`.
