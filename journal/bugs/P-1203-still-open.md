# P-1203 With hulls, the coast misses two of its own limits (open)

**Found by** the full coast on separate machines, in one run.



**Test.** `TestTheCoastWithHullsMeetsItsLimitsOfErrorAndDoubles`, marked.
