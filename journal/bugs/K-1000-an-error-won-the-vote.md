# K-1000 One replica's error won the vote

Found by a sweep of glitches and pauses in the simulation.

**How it showed.** One replica misread a record, which showed only seconds later, and the sound one froze for 4 s. The recorder started from the faulty snapshot, the two stood the sound replica down, and all three kept the error. With no fault, an error that hid for 25 s could do the same.

**Cause.** Only pictures and alerts were compared, so two replicas could agree on a stretch and differ in its snapshot. A vote was discounted only while some replica had a dispute, and a frozen one never began any.

**Fix.** Replicas compare a digest of each snapshot, and a vote that may be an echo is not counted: see [the design](../snapshot-digests.md).

**Test.** `TestAnErrorOfOneReplicaNeverWinsTheVote` (8 of its 10 scenes failed before) and `TestAnErrorThatASnapshotShowsFirstNeverReachesAnAnswer`. The second takes over two scenes of `TestWhileTwoReplicasDiffer…`, in which no picture differs any more.

**Cost.** One xxHash of each snapshot, as it is written. That was not measured on the full coast.
