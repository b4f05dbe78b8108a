# T-346 A ship that drags its anchor gets a dark double (open)

**Found by** an independent test of the fix for [T-283](T-283-dark-boat-by-an-old-fix.md).

**How it showed.** It sent a fix each 3 minutes and drifted at 0.8 m/s. A radar first had it 128 s after a fix. On 7 seeds of 16 it had two tracks until the next.

**Cause.** `restsClearOf` assumes that a transponder sends again on moving. At anchor it does not, under 3 knots.

**What failed.** Letting the echo also fit where its velocity puts it at the time of the fix mended only two of the test's four failing seeds, and was not kept.
T-283's rule stays, since without it a dark boat is hidden, which is worse than a double.

**Test.** `TestAShipThatDragsItsAnchorIsShownOnce` is marked as expected to fail.
