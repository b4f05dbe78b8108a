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

**Attacked.** A moving log was cut in two in 2,400 ways, and an `admit` forked it in 14. Two of four voters had helped to commit a removal, and had not heard so, and the other two were by then a majority.
Now half of the voters count as able to go on, if one change of the roster could make them so. A wanted node that has yet to join counts as a copy too. None forks now, nor any of 2,400 more with three and five replicas.
Wherever the absent nodes were then started on empty disks and the log stood still, 321 times, `admit` was taken. That is now also needed when two of a moving log's four voters are lost.
The tests are `TestAnAdmitDoesNotForkALogWhoseMoveHasGoneOneStepFurtherElsewhere`, `TestTheAbsentMaySaveWithANodeThatHasYetToJoin` and, for the way back, `TestAnOverrideDuringAMoveCountsOnceALostNodeIsStartedOnAnEmptyDisk`.
