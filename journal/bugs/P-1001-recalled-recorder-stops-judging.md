# P-1001 A recalled recorder gave no verdicts

**Found by** a fault test under overload: a third of the ocean on nodes of 1 core, of which one is killed.

**How it showed.** 4.4% of timely reports were refused, and acknowledgements took over 3 s in 29 seconds.

**Cause.** Silence recalled every recorder at once. Each dropped its sector and replayed a minute of log. A replica with a full queue of steps gave no verdicts either.

**Fix.** A follower that leaves the end of the log leaves [a judge](../judges.md) there. A node that is late recalls one recorder at a time, and first waits 10 s unless a peer is gone and nobody computes. `mustJudge` and `hasQueueLeft` are deleted.

**Tests.** `TestVerdictsGoOnWhileARecorderIsRecalledInAnOverload`, `TestBothHalvesGiveVerdictsAtOnceThoughNoFollowerHasReachedTheDivision`, `TestANodeThatIsLateRecallsOneRecorderAtATime`, and the stormy logs of `TestASectorThatHasStoppedCuttingJudgesAStormyLogAsOneThatGoesOn`, which now pass divisions. On the same load none was refused in three runs of four. In the other, 17% were: answers slowed after the kill, and the sites failed over 21,000 times. That looks like [P-2100](P-2100-storm-of-connections.md), and is open.

**Cost.** While a judge sits, records are admitted twice, and the ledger is held twice. On a late node a second replica may return 9 s later, and 3 s more for each other recorder.
