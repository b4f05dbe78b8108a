# H-433 Once the disks were full, a shorter retention freed nothing

**Found by** an independent test of the operator's tools.

**How it showed.** History took all but 64 MiB of three disks, and the logs then took the rest. Ninety seconds after a restart with a short `retention_days`, no stretch had gone and no node was ready. One full disk stayed full too.

**Cause.** Stretches expire by votes in the sector's log, and a log without room does not open. The node then does not know its replicas or its cluster's id, so peers answered none of its questions either.

**Fix.** A node without room also asks every other for its retention, which needs no id. If all answer, it deletes what is older than the longest, by its clock and by the count of its own stretches up to a snapshot.
The log then opens, and the votes follow. We rejected a reserve file that a full node deletes: the sites' backlog could use that room before the votes.

Three real nodes with full disks were then all ready again. With one full disk, that node deleted the seven stretches that it could, about 10 MiB, and its log still lacked room.

**Test.** `TestAShorterRetentionOnEveryNodeMakesRoomThoughTheLogsHaveNone`, which also checks that two short settings of three delete nothing.

**Cost.** One new question between nodes, every 10 s while a disk is full. A node that is down, or runs an earlier release, keeps this from working. The sector still stops until the administrator acts.
