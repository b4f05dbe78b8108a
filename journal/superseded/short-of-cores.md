**Superseded** by [scheduler](../scheduler.md). The last commit with this mechanism is 901194a.

# Short of cores: what gives way, and what stays bounded

[overload.md](../overload.md) is about sites that send too much. This is about nodes that have too little processor time for an ordinary load.

## The problem

In [the fault check before this work](fault-checking.md#the-full-coast-on-446813c-and-3849910) one kill took three nearly full machines to 13 to 38% of the reports, for as long as the load lasted. One node grew to 12.6 GiB.
A shortage of perhaps a fifth had cost two thirds, so something was feeding on it.

To get that on one machine we pinned each node to two cores, and ran beside each core a real-time process that takes a set share of every 2 ms. With 42% taken, `coastpic check` on the
full coast was well until a node was killed for 8 s. It collapsed about 15 s after the node came back, and 110 s later was still refusing more than it accepted, with a node at 6 GiB.
The machine was shared, at load averages up to 110, and the checker nearly filled its own two cores. So the local runs only chose what to try. Each is one run.

Revisions have since been given a share that does not give way: see [revisions.md](revisions.md).

## What fed it

| loop | what we did |
| --- | --- |
| History's writers fell behind, and their queues pinned every cut with its picture. A larger heap costs more to collect. A queue that overflowed was replaced by a replay, which computes every final again, and went on until it had caught up | the replica hands over a digest as it computes, so no cut waits. At most 524,288 reports wait on a node, and the rest are read from the log. A replay ends where the queue takes over |
| A picture that came late had left the window, and was recomputed from history, up to ten finals for one request. After a second the next replica was asked as well, and then the third | history waits for a spare core, a replica that is still heard has 5 s, and a stream never has a revision recomputed |
| Other replicas computed revision 0 too when its leader took 500 ms | a node with no core to spare waits 1.2 s, as long as it still hears the leader |
| A claim's votes were given up after 250 ms and asked for again, so busy voters answered questions that nobody awaited. That was 808 of the 1,380 scans that failed after they had left the queue, in one run | a majority is awaited for 1 s |
| A node whose peers took 400 ms to tell the time called itself cut off, and gave up every scan under way | a late answer counts as being heard, and a node that is itself behind does not judge |
| The collector had the least room just when the heap was largest | the wider room of a storm now applies whenever the node is behind |
| A stream of all revisions is in order, so revisions held up revision 0 until the reader skipped whole seconds | it is spared those that are 2 s late, or replaced |

A replica's finals may now queue for 15 s and not 60, since each pins a second of reports. The verdicts that wait for a writer are kept as runs.

## Priorities without a scheduler

We considered three ways, and built the last.

- **Threads with a low priority.** A goroutine on such a thread still has to stop for the collector, and cannot while the kernel keeps it waiting, so it would hold up the whole node. We reasoned this and did not measure it.
- **The kernel's count of time spent waiting for a core.** It is Linux's alone, and on a shared machine it would refuse history while every deadline was being met.
- **Looking before each step** (`process/priority.go`). Go 1.26 tells how many goroutines are running or ready to. Work that can wait looks every 4 ms, and goes on only if a core is left for it.
  That cannot see other programs. So it also stops while the node is *behind*: a record, a final or an acknowledgement has just been 600 ms late.

Revision 0 cannot be put before the finals, as we had meant to: it rests on the final that was cut 600 ms earlier. The two share the cores with acknowledgements, and all else gives way.
A request for history is refused if it finds no core in 3 s. Once begun it keeps a tenth of one, so that its work is not wasted.

## History cannot wait for ever

Putting it off only moves the load, and lengthens the next restart. Our first version let writers run freely once they were 45 s behind. **That was itself the trigger:** the cluster rode out the failure,
and collapsed a minute later when sixteen writers woke together. With 30 s and one at a time it still did.

What saves work is not to do it three times. A writer that is 20 s behind leaves its stretch to the region's leader, and takes a copy. Leaders press for their share from 30 s, but still give way while the node is behind, and
stop giving way at two minutes. Two checkpoints in three are left out meanwhile. The price is that such a stretch was encoded by one machine, so a fault in that machine's memory would be in all its copies. `coastpic verify` would find it.

With 48% of the cores taken, `coastpic load` and one kill, the version with 30 s missed 3,287 of 30,800 pictures and left 2.1 million reports unanswered. The next missed none (the worst took 1.66 s) and left none.
Other savings landed between the two, so not all of that is this change's.

## On separate machines

Three virtual machines, with the full coast, 400 consoles and `coastpic check` on a fourth. They were faster than those of the last check: a node used 1.0 to 1.4 cores. So we pinned each node to two cores, and left the others to the
tunnels that carry its traffic. A kill, a freeze and a power cut came 35 to 40 s apart, with one console reading every revision. One run each, on the same machines and seed:

| | before (`e841624`) | after (`4ece1ec`) |
| --- | --- | --- |
| reports accepted | 14.05 million | 16.11 million; none that was sent within 8 s was refused |
| picture, p99 | 2.7 s | 0.69 s |
| acknowledgement, p99 | never answered | 1.06 s |
| largest node | 5.8 GiB | 2.7 GiB |

The second column has other savings too, of about a tenth of a node's time in health. It still **missed** 24 of 54,135 pictures, all the strait's, the worst picture took 4.4 s, and one final 12.2 s. We take the pictures for the console of revisions', which led to the last row of the first table.

- **On all four cores,** without that console, through five faults with an empty disk among them: nothing refused, no picture missed, and one second's took **2.2 s**. No fault was planned then; the logs' link between two nodes went stale.
- **On one core for 108 s,** with plain JSON sites: the nodes answered no `retry` that our samples could show, pictures took at most 1.1 s in the seconds that we looked at (every third), and the largest node was 2.3 GiB. History fell 42 s behind, and had caught up within 6 s of getting the second core back.
- **All three killed for 4 s** under those sites: pictures were on time about 23 s after the start, and `retry` ended at about 28 s. That is no better than before.
- **Late links, and ten consoles of every revision** (265 MB/s), on two cores: those consoles missed 374 of their 600 seconds, if all the misses were theirs. We guessed that revisions were computed too late, and passing over late ones gave 334.
  The streams could not be written fast enough. Sparing them replaced revisions gave 38, with a quarter fewer revisions delivered. Revisions still miss their 2 s there: the median is 1.9 s and the p99 3.4 s.

Both checked runs of the new version kept every row of safety but one, which was new that hour: a report was in two regions' finals 46 and 6 times. The cases listed were the same two neighbouring tracks in both runs ([seams.md](seams.md)).

## Far too few cores, for long

Last, on one machine, we left each node about 0.75 of a core for 200 s, where it needs 0.9. We did that twice. **No node grew past 2.9 GiB.**
For the first 100 s the cluster accepted from 60% of the reports to all of them, and the rest were answered `retry`. **By the time that history was two minutes behind it had fallen to about a fifth, and pictures took 3 s or more.**
In the second run that followed the writers' ceasing to give way; in the first it began earlier. Something must be given up there, and we keep the history.

Given 1.2 cores again, both were answering every report within 16 s, while the load went on. But in the first, history stayed 200 s behind with cores idle: a writer that went back to waiting for its leader slept with the
node's only turn to encode. In the second, with that mended, history had caught up after 56 s.

## What is left

- Every replica computes every final, however short of cores. That is a fifth of a node, and only the leader's is urgent.
- Repeats are still logged, and refusing plain sites' backlogs takes the cores that a recovery needs.
- A returning node starts from the newest closed stretch, so writers that are behind make it slower.
- While a disk refuses history altogether, the verdicts of refused records are still kept until it is written: tens of bytes for most records, and without a bound.
- Raft's own judgement that a node is cut off, after at most 700 ms without a beat, is unchanged.
