# P-1004 A division kept every memory of its backlog

**Found by** dividing the coast on nodes of 1 core, while its finals were a minute behind.

**How it showed.** Nodes grew by 100 MB a second, to 6.4 GiB, and pictures stopped.

**Cause.** The new half runs the whole's late finals in one recursion. Each `sound` link, which nothing had asked yet, held the memory before it.

**Fix.** Each final's step first asks the link before. The largest node then took 4.4 GiB.

**Test.** `TestABacklogThatIsRunFromItsEndKeepsFewMemories`: 58 were alive at once without the fix.

**Still open,** as K-1021: pictures stop until those finals have run, since both halves need their titles. To refuse the division keeps the pictures, but removes the cure for overload. The halves need titles from the reserve.
