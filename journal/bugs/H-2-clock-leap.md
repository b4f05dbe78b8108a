# H-2 When the clocks leapt, history was deleted

**How it showed.** The nodes' time server leapt 40 days. After 34 s every node had deleted history that it wrote a minute before.

**Cause.** Age was measured from the earlier of the machine's clock and the newest checkpoint, and the next checkpoint had leapt too.

**Fix.** `archive/expire.go` is the one place that deletes. A replica votes to let a stretch go only if it is old by the clock, and a whole
retention of stretches follows it on the disk. A leap adds only one stretch, and a restart forgets nothing. A node deletes what a majority
of the replicas vote for, and only if its own clock and setting agree.

**Cost.** After an outage, history is kept longer by the length of the outage, though it takes no more room. Nothing expires while most
replicas are down or run an earlier program. To make room, the retention must be shortened on most of a sector's replicas. Nodes have a new
question for each other, `expired`, and each sector's folder has a new small file, `beginning`.

**Tests.** `TestNothingIsDeletedWhenEveryClockLeaps`, `TestALeapOfTheClocksAgesNothing`, `TestHistoryExpiresOnlyByTheSettingOfAMajority`.

**Attacked.** With the count of stretches taken out of the vote, the test fails 21 s after the leap. So it still reaches the bug, now that it confirms its leap.
