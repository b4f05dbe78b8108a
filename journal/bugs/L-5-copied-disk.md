# L-5 A copy of another node's disk stopped the whole cluster

**How it showed.** n3's new disk was filled from n1's. n3 panicked, and so did n1 at its next start.

**Cause.** The store did not name its node, so n3 offered n1's member id, and the leader enrolled it a second time.

**Fix.** The store names its node, and an older store is known by the rosters in it. Another node loads nothing from it, changes nothing, and says at `/readyz` what to do.
It does not set the logs aside by itself, since two volumes that were swapped would then cost a majority. A leader also enrols no id that the roster has.

**Cost.** One more key in the store.

**Test.** `TestACopyOfAnotherNodesDiskHarmsNobody`, `TestAStoreServesOnlyItsOwnNode` and `TestALeaderEnrolsNoIDTwice`.

**Attacked.** `make operations` starts a node on a copy of another's disk, also after a division, a restore and with five replicas. The others served on, and it rejoined once its logs were moved away.
