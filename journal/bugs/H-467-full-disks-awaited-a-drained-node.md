# H-467 On full disks, a shorter retention freed nothing if a founder had been drained (partly open)

**Found by** an independent test of the fix for H-433.

**How it showed.** One node of four was drained and stopped, and the other three disks filled. Seventy seconds after all three had a short `retention_days`, no stretch had gone, and scans got 503.

**Cause.** A node without room needs every other's retention. With no log open, it took the founders in `node.yaml` for the members, and so needed the drained node's answer.

**Fix.** A drain revokes the node's name, and each disk has its own copy of that, which needs no log. A silent node whose name is revoked is no longer asked.

**Test.** `TestAShorterRetentionMakesRoomThoughAFounderWasDrained`.

**Cost.** None. A drain that failed before it revoked the name must be repeated, as it says.

**Still open.** In one rerun on real nodes, all three deleted their seven oldest stretches. Yet 70 s after the restarts two again had 0 MiB free, the third had 36, and scans still got 503.
The finder saw one such node in a cluster that never had a drain. What took the room was not traced, and no fix was tried.
No test shows this part: a simulated disk is declared full, and does not fill.
