# H-40 `fuse` succeeded on a `.pb` recording that was cut short

**Found by** the tester of the operator's tools.

**Cause.** The last message counted as one bad entry, after which a run goes on. But a damaged length looks the same, and hides all that follows it.

**Fix.** It is a file that cannot be read to its end: `fuse` and `convert` do as much as they can, say where it ends, and fail.

**Cost.** None.

**Test.** `TestABinaryFileCutShortCannotBeReadToItsEnd`. It failed first.
