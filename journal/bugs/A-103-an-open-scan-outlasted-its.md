# A-103 An open scan outlasted its token

**Found by** an independent test of access.

**Cause.** Only its headers were judged.

**Fix.** Each read of its body is.

**Test.** `TestAScanThatIsHeldOpenDoesNotOutlastItsToken`.
