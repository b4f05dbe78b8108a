# E-1001, K-1010 Late fixes are refused as a crowd, and the agent deletes them

**Found by** a real agent with a file of 16 hours of a moored boat. K-1010 was found by reading.

**How it showed.** 712 of 968 fixes were `invalid`, and six of nine boats never showed. The agent exited 0.

**Cause.** The limit on a crowd protects the tracker, which late fixes go round. The agent sent a fix again only if it was `late`, and gave up after three tries.

**Fix.** Late fixes are no crowd. The agent sends again, under a new time, each fix that is `late`, a `conflict`, or over a limit for its second. If three tries get none further, the spool keeps the scan.

**Tests.** `TestHoursOfABoatsFixesAreNoCrowd`, `TestALateFixIsSentUntilItIsRefusedForItself`.

**Cost.** An agent whose scans can never be in time no longer ends with its file. It warns, and tries until the fixes are too old.
