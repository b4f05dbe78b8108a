# H-581 One full node's short retention expired the whole cluster's history

**Found by** an independent test of the fix for H-467, which caused it.

**How it showed.** Two founders of three were replaced. The third kept its `node.yaml`, its disk filled, and it alone was restarted with a short `retention_days`. It deleted 6 stretches of 20, and every node then called that time expired.

**Cause.** With no log open, a node asks the founders that have not been drained, and whoever it has heard. That was nobody, so its own setting passed for everyone's.

**Fix.** It also needs the answer of each node with logs whose certificate is in its copy of the directory, unless that has been drained.

**Test.** `TestOneFullNodesRetentionExpiresNothingThoughItHearsNoOtherNode`.

**Cost.** A node that a restore left out holds up this expiry until it is drained, as the guide to a restore asks.
