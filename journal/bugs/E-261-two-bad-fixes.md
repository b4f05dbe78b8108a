# E-261 Two bad fixes left a stopped ship 300 m off

**Found by** an independent test of the fix of E-200, which caused it.

**How it showed.** Nine true fixes had no effect.

**Cause.** Any two fixes elsewhere showed that it had left.

**Fix.** It must also be under way, by a fix of the last 35 s.

**Test.** `TestTwoBadFixesDoNotMakeAStoppedShipsTrueOnesCopies`.

**Cost.** Copies from its berth count again if it stops elsewhere within their lag.
