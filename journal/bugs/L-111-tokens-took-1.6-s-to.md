# L-111 Tokens took 1.6 s to reach a gateway

**Found by** an independent test of the log.

**Cause.** The backoff was never reset.

**Fix.** Each record resets it.

**Test.** `TestANodeThatLeapsToASnapshotIsNotCurrentBeforeItsLastPart`.
