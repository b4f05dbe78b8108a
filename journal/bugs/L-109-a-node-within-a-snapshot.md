# L-109 A node within a snapshot took itself for current

**Found by** an independent test of the log.

**Cause.** It went by what it had read.

**Fix.** It goes by what it has applied.

**Test.** `TestANodeThatLeapsToASnapshotIsNotCurrentBeforeItsLastPart`.
