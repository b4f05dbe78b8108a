# K-32: Sixty idle nodes were slow to become ready

**Found by** an independent test of scale, at c3c00e42. They were not ready in 45 s, and took 39 s once [beats were narrow](../transport.md#beats).

**Cause.** A profile of the start gave the directory's mirror 28% of the time.
Every node found the directory empty, and logged the same 70 KB of credentials. Each of the 55 that hold no replica then fetched all the copies from five that do.
They asked again every 20 ms, faster than a replica could sign its answers.

**Remedy.** A node with many facts to log lets the leader go first, for up to 5 s. A node asks its next question once the last has one answer, or after 250 ms.
A replica also looks once in 50 ms at who carries the mail, where it had looked for each other sector.

**Figures.** All on a machine with four to six runnable threads for each core, so the gains of the changes cannot be told apart. The coast had 29 sectors.
The test took 14.3, 16.0 and 16.4 s. An idle node took 0.091 core before, and 0.086 after: a fifth is Go's scheduler, and no function of ours has over a tenth.

**Test.** `TestSixtyIdleNodesBecomeReady`, with `-many-nodes`. It takes every core, so CI does not run it.
