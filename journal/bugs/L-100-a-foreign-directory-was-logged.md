# L-100 A foreign directory was logged into the cluster

**Found by** an independent test of the log.

**Cause.** Only gateways compared cluster ids.

**Fix.** Every node but a founder sets the copy aside, keeps its revocations, and restarts once. A copy from `restore` is still taken.

**Test.** `TestAnotherClustersCopyOfTheDirectoryLetsNobodyIn`.
