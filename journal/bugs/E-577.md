# E-577 Safety texts pushed a stored call out of a full spool

**Found by** an independent test of calls for help.

**How it showed.** With the link down and a spool of 1 MiB, a DSC call amid 279 texts "BUOY n UNLIT" was never sent. It came with the fix of K-18.

**Cause.** With no reports or repeats left, the spool dropped its oldest call, of any kind.

**Fix.** It first drops scans that have only safety texts, even the one that has just come.

**Cost.** None.

**Test.** `TestSafetyTextsPushNoCallOutOfAFullSpool`.
