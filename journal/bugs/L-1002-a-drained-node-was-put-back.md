# L-1002 A running node could not be drained from a centre of two

Found by a fault test of real nodes.

**How it showed.** `drain` said that no ready node could take the log.

**Cause.** The drain took the log from four replicas to three, and the directory's leader put the leaving node back at once.

**Fix.** The node that directs a drain names the leaving node in its beats, and no placement counts or chooses that. A mark in the directory would outlast an interrupted drain, and a leader of 0.9.0 would drop it.

**Test.** `TestARunningNodeIsDrainedFromACentreOfTwo`.

**Cost.** None.
