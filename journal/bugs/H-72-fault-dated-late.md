# H-72 A fault of several nodes was dated from the last

**How it showed.** Simulated seed 61078 had no revision 0 of one second "under division", three times in five.

**Cause.** The division had no part in it. All three nodes were told to stop 40 ms after that second, before its cut. The last took 2 s to stop, and the director dated the fault from then.

**Fix.** A fault has both times. It is blamed from the first, and known to leave no majority from the second.

**Test.** `TestAFaultBeginsWithItsFirstNodeAndHoldsFromItsLast`.
