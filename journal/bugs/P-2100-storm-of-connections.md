# P-2100 Minutes of the ocean still starve the verdicts (open)

**Found by** running the load of [P-1000](P-1000-K-1020-collector-stops-verdicts.md) for longer: `ocean` on three nodes of 3 cores for 270 s, with one node killed at second 150.

**How it shows.** 24% of timely reports were refused or unanswered. Acknowledgements took over a second from second 69 on, and reports began to be sent again near second 80, before the kill. Sites failed over 297,000 times. The largest node took 10.3 GiB, and was still growing.
In two more runs, other programs took about a quarter of the cores for a while, and the verdicts collapsed before the kill.

**Cause,** from one node's profiles, and not proved. The verdicts' path shares the cores equally with the late stages and the collector, whose work grows with the backlog. Once answers are slow, sites give up on a node and connect again. That node then had 4,000 connections and 2,000 scans waiting, and the steps still took a quarter of its time.

**To try.** Give no slot to a late stage, and recall no recorder, while timely scans wait for want of cores. Bound the memory by computing fewer sectors. Steps on threads of low priority are untried too.

**Test.** `checks/open/overload/P-2100.py`, marked. It needs real cores, since only steps take time in the simulation.
