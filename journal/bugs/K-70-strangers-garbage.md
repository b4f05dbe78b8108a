# K-70 On a busy machine, strangers grew a node by over 200 MiB

**Found by** a run of CI under a load of about 150, where `TestAStrangerCannotTakeANodesMemory` saw 247 MiB. Alone it saw 97 to 122.

**Cause.** What strangers hold was bounded, but not the garbage that they make. Each request of the test unpacks to 56 KB of cookies, which are dropped at once: 840 MB in a moment.
What is allocated during a collection outlives it, so a collection that waits for a core lets the heap run away. That is inferred from the two tries below, and was not traced in the collector.

**What failed.** Charging such requests three times as much lowered the usual growth to 50 MiB. But 4 runs of 18 still grew by over 110, and one by 280.

**Fix.** Beyond 16 open on one connection, all strangers' requests together are read at 16 MiB a second of what their heads unpack to. Counting each request's other 24 KiB too slowed a whole watch behind one proxy, and failed `TestAWatchThatSharesATokenMeetsNoBudget` now and then.

**Result.** The node grew by 56 to 78 MiB in 40 runs, eight at a time, under a load of 40 to 70. The test is unchanged.

**The same elsewhere.** A later run of CI on a busy machine failed `TestNoClientGrowsANodeByMoreThanTheAim`: a viewer's streams took 268 MiB, where 256 are allowed. So a token's holder is paced too, for 10 s after it has lost a connection for holding too much.
In twelve runs each under a load of about 80, that case went from between 220 and 254 MiB to between 169 and 228. A stream takes about twice what it is charged, but charging that would cut off a thousand consoles that share a token.

**Cost.** Such a client that keeps many requests open on one connection waits.
