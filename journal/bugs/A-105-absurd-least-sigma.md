# A-105 A site's `min_sigma_m` made every step panic

**Found by** an independent test of odd input.

**How it showed.** A value of 1e308 stopped the picture on all nodes.

**Cause.** Its square is infinite, and the audit took an index from the NaN that followed.

**Fix.** No more than 1,000 km counts.

**Test.** `TestAnAbsurdLeastSigmaStopsNoStep`.
