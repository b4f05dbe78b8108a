# H-501 A restored node without a replica was ready before the sector had the last zones

**Found by** an independent test of the fix for H-435.

**How it showed.** Five nodes had one sector, on three of them. After a restore the other two said ok at `/readyz`, and for under a second their `/v1/zones` lacked the zones drawn just before the backup.

**Cause.** Readiness looked only at a node's own replicas, though it answers for other sectors from theirs.

**Fix.** Each replica tells the other nodes how far it has copied the directory. In its first minute, a node that has no replica of a sector waits for every current one.

**Test.** `TestARestoredNodeWithoutAReplicaIsReadyOnlyWithTheLastZones`. On five real nodes the case no longer showed, in two runs.

**Cost.** After a restore such a node is ready as late as the replicas are. Their word to other nodes has one more field, and a replica of an earlier release, which lacks it, is not waited for.
