# T-105 A second radar put a long dark ship outside its bound

**Found by** an independent test of the fusion.

**How it showed.** A ship of 300 m steamed towards two radars, and was outside `bound_m` in up to 73% of finals.

**Cause.** Both follow the bow, so their agreeing said nothing of its length. It was taken to.

**Fix.** The bound allows for the longest hull that could hide at the angles from which the masts see it (`endOn`).

**What failed.** One second's course is several degrees out, which still missed in up to 11% of seconds. The mean course is now tried too.

**Test.** `TestTwoRadarsAheadOfALongDarkShipDoNotShrinkItsBound`.

**Cost.** A larger bound for dark vessels that head for their radars. `cov` is not widened.
