# E-575 The agent dropped a renewed call as a repeat

**Found by** an independent test of calls for help.

**How it showed.** One site heard a call twice, 8 s apart, and only another the cancellation between them. No new alert came.

**Cause.** A repeat within 10 s was dropped for good.

**Fix.** The newest goes once the 10 s are over, with its own time (`releaseRepeats`). So does a cancellation's.

**Cost.** Its alert comes up to 8 s late. Repeats within 2 s are still taken for one transmission.

**Test.** `TestARepeatIsPassedOnLaterSinceAnotherSiteMayHaveHeardACancellation`.
