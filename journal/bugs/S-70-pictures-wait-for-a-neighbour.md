# S-70 After an outage, a sector's pictures wait for a neighbour that stays down

**Open.** It costs time, and no report or right answer.

**How it showed.** Two sectors on six simulated nodes were all killed for 25 s, and only the first sector's came back. It showed nothing for 26 s, counted from 5 s after its start.
A sector that dies while the other runs on held it up by under a second.

**Cause.** A live step rests on the newest final, and versions go out in order. So every picture and alert waits behind a final that waits for mail.
After a gap in its own log, a sector cannot tell a neighbour that is about to start from one that is dead. It waits 8 s plus the gap, and 30 s at most, or 90 s for one that is catching up.
By reading, a change of leader that takes over 2 s counts as such a gap, if a neighbour dies at the same moment.

**Why the wait was not shortened.** Nodes that start some seconds apart would then leave accepted reports out of the finals, for good. That is a wrong answer in exchange for time.

**The remedy.** Let a live step rest on the newest final that has its mail, and publish a waiting final later than the live pictures that follow it.
That changes the order of versions, and what a snapshot holds.

**Test.** `TestASectorThatStaysDownAfterAnOutageOfAllDelaysNoOthersPictures` is marked. `TestADeadSectorDelaysNoOthersPictures` passes.
