# A-2388: a failover showed a hidden track

**Found** on three nodes, while testing the fix of A-1005, which had missed it.

**How it showed.** A track that one sector took for a lost `own` boat crossed into another. The first sector's only node was killed, and a token that had been asking it moved to a second node. That showed the track. If the token had asked the second node once before, it did not.

**Cause.** A node kept a sector's last word only from the rounds that scoped requests had started.

**Fix.** While any token hides a class, every node makes a round each 5 s unasked.

**Test.** `TestANodeThatNoScopeHasAskedHasASilentSectorsLastWord`.

**Cost.** From each node of such a cluster, a write to the directory and a question to each sector every 5 s. An open stream already takes that each second. [A-2386](A-2385-A-2386-what-a-scope-cannot-know.md) is what is left.
