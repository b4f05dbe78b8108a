# E-575 The agent dropped a renewed call as a repeat

**Found by** an independent test of calls for help.

**How it showed.** One site heard a call twice, 8 s apart, and only another the cancellation between them. No new alert came.

**Cause.** A repeat within 10 s was dropped for good.

**Fix.** A repeat that is heard over 2 s after the last that went goes at once (`isSentAnew`). So does a cancellation's.

**What failed.** Holding it back until the 10 s were over: [E-590](E-590.md), [W-591](W-591.md), [E-592](E-592.md).

**Cost.** A radio that repeats without pause gives up to five times as many calls. Repeats within 2 s are still taken for one transmission.

**Test.** `TestARepeatIsPassedOnSinceAnotherSiteMayHaveHeardACancellation`.
