# P-202: A node with a round trip of 1.1 s to its peers never becomes ready (open)
**HANG, weight 3.** PL4, PL5; docs/log.md: "No timeout is shorter than the links need". Script: `P-202.py PROGRAM [--control]`.

**Steps.** Delay n3's link to its peers by 550 ms each way, without loss. Later restart it.

**Got,** 2 of 2. Before the restart it says "[n1 n2] are silent". After it, "log directory: it is catching up", for all 100 s. At 400 ms each way it is ready, before and after.

**Cause.** Not traced. Probably a fixed limit of about 1 s (`silentAfter`, or a dial's).

Found by an independent test of 18c5b366. Its script is not in the project.
