# K-6 A skip while finals waited hung or emptied the live picture

**Found by** the project's own tests.

**Cause.** The live memory was made from a waiting or old final.

**Fix.** It goes on from its own fleet.

**Test.** `TestASkipBehindAWaitingFinalLeavesItsLiveStepAFinalToRestOn`.
