# P-5 The deadlines are missed unless a node has cores and a disk to spare (open)

**How it shows.** On 2 cores the hard load takes nearly all of them, and pictures can be late with no fault. On 4, a silent node has cost a final 12.02 s.

**Cause.** Mostly processor time. Besides, a final is ready 10.8 s after its second, and a reader needs most of what is left to give up on a silent node.

**What was done.** History now gives way whenever the steps are late, where it took a sixth of two cores regardless, and repeats no longer take the rest ([P-2](P-2-repeats.md)).
That is not enough. On half the coast with no fault, a node's time goes to the steps and their drawing (about half), sites and consoles (an eighth to a fifth), history, the log and the collector, and we found no waste among them.
On the machine that we had, the full coast took 2.8 cores, and on 2 its pictures were 15 s late after 24 s. Only faster code could mend that.

The collector did prove wasteful on the full coast, and now has more room. On a quicker and idle machine, 2 cores then carried the rated load from plain sites, though one run in three had late pictures for 3 s with no fault.

**Ten short outages** of 4 to 8 s, 25 s apart, struck half the coast under `--hard`, on 3 cores a node of a busy machine. After the last, pictures were late for 32 s and acknowledgements for 17 s, and the largest node took 3,358 MiB.
That is within the limits, but the nodes had no cores for history between the last seven. No stretch was closed for 150 s, and each restart read the log from further back: 25 s at first, and 148 s at last.
A stretch whose steps were leapt over must be computed again, which costs as much as the present does. So history that is five minutes behind now goes before steps that are a little late. We did not run outages for that long.
On the full coast the same outages later kept reports out for minutes. Restarts no longer wait for history: see [P-9](P-9-restarts-wait-for-history.md).

**One node at a time** was killed four times, for 6 to 15 s, under half the coast from plain sites, on 3 cores a node of that machine. The worst picture took 969 ms and the worst final 11.4 s. No second lacked its revision 0, and no timely report was refused.
In an earlier try the restarted nodes never came back. We had replaced the program in the middle of it with a build of the same rules' number and another form of checkpoint, so it says nothing.

We read the waits of a final, and changed none. It is cut at 10.5 s. A reader asks after 0.3 s whether its node is alive, and gives it 0.5 s. Shorter waits would make readers leave nodes that are only busy.

**Test.** `TestTheHardLoadMeetsItsDeadlinesWithNoCoreToSpare`, which is marked, and runs only with `-full-load`.

On the last code, after [P-2](P-2-repeats.md)'s two outages on 2 cores a node, pictures were back in 42, 67 and 73 s. The aim is 60.

Later work on this is in [after an outage](../after-an-outage.md) and [a lasting overload](../lasting-overload.md).
