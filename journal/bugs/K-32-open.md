# K-32: Sixty idle nodes do not become ready (open)

**Found by** an independent test of scale, at c3c00e42.

**Cause.** Ten times a second each node tells all others of every log. The cure is speed work, and none was tried.

**Test.** `TestSixtyIdleNodesBecomeReady`, marked, with `-many-nodes`. It needs an idle machine, and has not been run yet.
