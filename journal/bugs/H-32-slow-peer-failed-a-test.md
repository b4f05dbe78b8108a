# H-32 A test of history failed when a sound peer was slow

**How it showed.** `TestAReplicaThatIsOverwhelmedTakesItsOnlyPeersWord` failed once under the race detector, at a load of 67: "n0 did not answer: context deadline exceeded".

**Cause.** The test was wrong. A search waits half a second for each peer, and a replica whose recovery fails for that tries again. The package's tests recover once, and take any error for a failure.
So each of them that asks a peer needed the machine never to stall for that long.

**Fix.** In those tests a search waits 5 s. None of them has a frozen peer: a stopped one is known at once not to answer. No assertion changed, and nodes wait as before.

**Cost.** None.

**Second read.** The tests are as strict as before: none freezes a peer, or sets a limit on how long a search takes.
