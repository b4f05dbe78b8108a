# L-112 `up` and `found` waited for drained nodes

**Found by** an independent test of the log.

**How it showed.** After `add` and `drain`, `up` failed with any `--nodes`. A node that was added and never started could not be drained, so its certificate stayed good.

**Cause.** The cluster's folder did not learn of a drain, nor the cluster of an `add`.

**Fix.** `drain` marks the node's folder. If the cluster has never heard of a node that the folder lists, `drain` says `unheard=true`, and the name is revoked. A mistyped name is still refused.

**Test.** `TestUpStartsItsClusterAgainWithoutTheDrainedThoughOneNeverStarted`.

**Cost.** None.
