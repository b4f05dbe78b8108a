# E-104 Radar targets above 999 were lost

**Found by** an independent test of the inputs.

**How it showed.** Of targets 999 and 1000, one showed.

**Cause.** The reader took three digits, to bound its memory.

**Fix.** It takes five, and forgets targets that have been silent for a minute.

**Test.** `TestATargetOfAnyNumberWithNoTrueCourseStillMoves`.

**Cost.** None.
