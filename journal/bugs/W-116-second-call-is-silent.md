# W-116 A grounded ship's second DSC call is silent

**Found by** an independent test of the alerts.

**How it showed.** The same call, over ten minutes later, raised nothing.

**Cause.** The status kept the alert open, and remembered words never lapsed.

**Fix.** [A caller's alert follows from the set of its calls](../sets-of-calls.md). Each call lapses by itself.

**Test.** `TestAGroundedShipsCallIsNewsAgainOnceItHasLapsed`.
