# T-241 A buoy near the mast kept a radar checked

**Found by** an independent test of the fusion's fixes.

**How it showed.** The radar slipped by 1.2°. Its far tracks were 305 m off, with a bound of 134 and no flag.

**Cause.** [T-102's fix](T-102-slip-after-a-check.md) took any comparison for a check.

**Fix.** Bearing, range and clock each lapse by themselves, once the last seconds' comparisons say less of one than its tolerance does.

**Test.** `TestABuoyNearTheMastDoesNotCheckABearing`.

**Cost.** With the other fixes of that step, 2.26% of `patchy`'s tracks are `unchecked`, for 2.21%.
