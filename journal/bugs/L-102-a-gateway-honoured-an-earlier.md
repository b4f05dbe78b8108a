# L-102 (also R-3) A gateway honoured an earlier cluster's tokens

**Found by** an independent test of the log.

**Cause.** Its table outlived the copy.

**Fix.** As for L-100, at the cost of one restart.

**Test.** `TestAnotherClustersCopyOfTheDirectoryLetsNobodyIn`.
