# P-1000 = K-1020 Late steps and the collector stopped the verdicts

**Found by** a load test of `ocean` on three nodes of 3 cores.

**How it showed.** Near second 55 the nodes stopped giving verdicts. 63% of timely reports were refused in 80 s.

**Cause.** Every late sector ran its stages at once, and each held its memory. Go's limit counts its own overheads too, so near 3,600 MiB little room was left for garbage. Collections never paused, and verdicts had to assist.

**Fix.** A node has as many slots for late stages as cores (`deadline/slots.go`). Go's limit always leaves half of what is alive as room, up to 85% of the machine (`process/heap.go`).

A plain semaphore was not enough. A stage cannot be interrupted, so on one core a light sector got 1% of the time beside stages of 2 s, and an endless step would have stopped every late sector.
So a stage waits only in proportion to its own sector's mean stage, and a slot expires after 10 s.

**Tests.** `TestANodeRunsAsManyLateStagesAsItHasCoresHoweverManySectorsAreLate`, `TestALightSectorThatIsLateDoesNotQueueBehindAHeavyOrEndlessOne`, `TestTheCollectorKeepsItsRoomUntilTheMachineHasNoMore`. On the same load none was refused, and the largest node took 5.7 GiB, for 7.1 before.

**Cost.** With over about 2 GiB alive, a node may pass its ceiling. Its memory still grows with the backlog. See [P-2100](P-2100-storm-of-connections.md) for longer runs.
