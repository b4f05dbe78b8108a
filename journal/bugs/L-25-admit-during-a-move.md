# L-25 An `admit` during a move could fork a log that was going on elsewhere

**How it showed.** By reading, and then in the simulation. A log on a, b and c was being moved from a to d, when a and b were cut off. They went on confirming records, and an `admit` on c began a second history with d.
When the two sides met, all that a and b had confirmed meanwhile would be given up, though every disk was sound. Nodes that were paused, and not cut off, are the same case.

**Cause.** `admit` asked for a majority of the wanted nodes. During a move, that need not share a node with a majority of the voters.

**Fix.** It also refuses while the absent members could save a record by themselves. So nothing can be saved in the old epoch once a new one is founded, whatever the absent nodes are doing.

**Cost.** If two of three voters are lost during a move, one of their folders must be started on an empty disk before `admit` works, as it must when there is no move.

**Test.** `TestAnAdmitDuringAMoveDoesNotForkALogThatGoesOnElsewhere`.

**Paused nodes.** A node that is paused throughout an `admit` is a missing one: nothing can tell it from a dead one. What it alone holds is given up, and goes to `given-up-TIME` when it wakes.
The simulation's disasters freeze the absent nodes in a third of their runs. The guide now says to start or resume every surviving node first.

**Also run.** `make operations` passed all 36 operations with five replicas after this fix, from seed 60107, and with three just before it, from seed 60106.
