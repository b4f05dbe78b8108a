# C-521 A console whose link had slowed never set its clock again

**Found by** an independent test of later fixes.

**How it showed.** A link slowed by 1.5 s, and the desk's clock then leapt ahead. The console said "Stale" of live pictures for good.

**Cause.** It took the time only from answers within 0.5 s of the quickest that it had ever had.

**Fix.** Even a slow answer bounds the time. If the clock is over 0.25 s outside those bounds, the console forgets its quickest answer, and takes that one and any better.
We did not use the quickest of the last few: a jammed link would then spoil a sound clock by seconds.

**Cost.** None. A slow answer still cannot reveal an error that is less than its round trip.

**Test.** "a clock that goes wrong is set again, though the link has slowed" in `console/tests/sectors.spec.ts`.
