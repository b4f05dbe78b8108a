# H-467 On full disks, a shorter retention freed nothing if a founder had been drained

**Found by** an independent test of the fix for H-433.

**How it showed.** One node of four was drained and stopped, and the other three disks filled. Seventy seconds after all three had a short `retention_days`, no stretch had gone, and scans got 503.

**Cause.** A node without room needs every other's retention. With no log open, it took the founders in `node.yaml` for the members, and so needed the drained node's answer.

**Fix.** A drain revokes the node's name, and each disk has its own copy of that, which needs no log. A silent node whose name is revoked is no longer asked.

**Test.** `TestAShorterRetentionMakesRoomThoughAFounderWasDrained`.

**Cost.** None. A drain that failed before it revoked the name must be repeated, as it says.

**On real nodes,** whether the cluster came back depended on how much the shorter retention freed. Each was one run.

| history that could go | a node was drained | 70 s after the restarts |
| --- | --- | --- |
| seven small stretches | yes | 36, 0 and 0 MiB free, and scans got 503. That run's disks were not examined |
| seven, of 8 MiB in all | no | all ready, with 32 MiB free. That is less than the log's reserve, so history still waited |
| thirteen, at about 17 times the rate | yes | all ready, with over 250 MiB free, and history whole |

We take the first for too little room: a log needs some to open. The guide now says so.
