# One queue, earliest deadline first

**A node's heavy work now takes turns in one queue, ordered by deadline, and each node draws the revisions that its own readers read.**
That replaced three sets of turns, a global flag, and the rules by which replicas shared out revisions.
**It did not bring the hard load within its limits on three 4-core machines.** They are about 90% busy under it, and no order of work makes up for that: see [the figures](#the-figures).

## The problem

Go has no priorities. At 901194a, whatever was late set a process-wide flag, and twelve pools of workers each had their own rule for giving way to it
([short-of-cores](superseded/short-of-cores.md), [speed-bursts](superseded/speed-bursts.md)). Nobody could say what would run next. Revisions gave way most, and under
the hard load half of the late scans missed their 2 s, with no fault at all.

## The queue

`deadline.Queue` is a list of work in order of deadline. A piece of work begins once those before it leave a core over. A step of the fusion counts as all the cores, except to another step.

| work | due |
| --- | --- |
| a live step, and then its alerts | 0.3 s and 0.6 s after its cut |
| a region's revision 0, and the JSON of anything that has been drawn | 0.25 s after it could begin |
| a final step | 0.5 s after its cut |
| a revision that is the first to show a late scan | 0.7 s after its cut, and so before that second's final step |
| any other revision in between | 1 s after its cut; if it has not begun by 0.75 s, it is left out |
| digests, and what history keeps of a cut | 1.2 s after its cut |
| writing history | 3 s after the record on the sector's leader; the others use spare cores, and at 8 s take the leader's copy |
| old pictures and exports | admitted only to a spare core; then each part within 3 s |

Four rules differ from the textbook's.

- **Urgent work never waits for less urgent work that has begun.** A goroutine cannot be stopped, so both run for that moment.
- **Overdue work is due in 0.1 s,** or a replica that is catching up would shut out the pictures that its node passes on from the others.
- **No core is spare for 2 s after a step has overrun** by 0.25 s. At 2 s of overrun, an old picture that is under way is given up.
- **Work keeps its cores for half a second at most,** and then runs on uncounted. A test with a picture that never finishes showed why: four of those stopped the whole node.

A turn decides when a step runs, and never what it reads. `TestReplicasThatDrawDifferentSubsetsAgree` holds replicas to the same bytes whatever each has drawn.

## What we got wrong

- **Deadlines that ran from when work was ready.** It looked neat, and needed no clock. But a second's work is a chain: live step, digest, final step, digest. On a node that was getting 1.6 cores, each
  link waited out its own allowance behind revisions, whose allowances were always fresh too. The chain took longer than a second, pictures fell 16 s behind, and nodes reached 5.6 GiB. Deadlines now run from the cut.
- **Letting the finals run ahead** of the live steps while catching up. Each finished step waits with its tracks until it can be shown in order, which was 2 GB of the above. Steps now pass in order through five stages (final, live, drawing, alerts, history), with hardly any waiting between.
- **Sizing the window of cuts by the last picture to leave it.** A new cluster's first picture is empty, so the window thought that it could hold 37 s of cuts, and a node reached 8 GiB. A cut now stays for 2 s, whatever its size.
- **Then running them strictly one at a time.** On a full machine the goroutine that ran them had a core for a third of the time, and a restarted replica barely gained on the present. With the stages overlapping, a
  catch-up at 40% of the coast took 3.4 s where it had taken 9 s. That is one run each on a busy machine, and their checkpoints were not of one age.
- **History last.** On separate machines the queue was never idle, so the writer hardly ran. But a restart begins from the newest closed stretch. Old pictures, which took turns only between their steps, meanwhile used more processor time than
  the replica's own steps, and a slow one was asked of all three replicas. A node that was killed for 6 s never caught up.
- **Scans in the queue,** to slow sites when steps are late. Decoding is a twentieth of a core, so it slowed nothing but acknowledgements: p99 756 ms, and 314 ms without.
- **Asking a second replica after 250 ms.** On a busy node its own was merely a little slow, and 40 MB/s of pictures crossed the network to be thrown away.
- **A queue of 15 s of steps, and then of 30 s,** to bound memory. After an outage of all nodes the backlog was 33 s. A full queue let the log be read only as fast as steps ran, so verdicts came too late, so sites
  sent everything again, which left the steps just enough to stand still. No node was ready after 67 s. The queue now holds a minute, at 22 MB a second.
- **Eight bodies of a site at a time,** a rule from before this work. Over HTTP/2 the ninth and later fill the connection's shared window, so the eight never arrive. A backlog of 24 scans of 400 kB stood still for 4 s in two tries of three.

## Who draws

All of a sector's regions move together, and every replica runs every step. So a replica announces one list of versions for the sector, once their step has run, and a version's number says which revision of which second it is.
A node asks its own replica for a picture, and another only if its own is missing, behind or slow.

The replicas used to take turns at revisions, and send each other the results. That saves work when every node has a reader of the same revisions. But it needed turns, declining, four kinds of patience and the thinning of late streams,
and its load rose by half just when a node failed. A revision now associates nothing, so we took the simpler way.

That is dear: a reader of every revision of the strait costs its node 0.4 of a core to draw, and 0.1 for JSON. We did not run the old way beside it.

## The figures

Three virtual machines of 4 cores, 15 ms apart, whose network takes a further half core from each. One run each, under the hard load, with no fault unless it says so.

| | limit | 901194a | 5c9dde1, the first queue | 3e5c043 |
| --- | --- | --- | --- | --- |
| picture, p99 | 0.5 s | 1.39 s | 1.09 s | 1.45 s |
| late scan until shown, p99 | 2 s | 11.4 s | 10.6 s | |
| final, p99 | 12 s | 11.7 s | 12.2 s | 42 missed |
| acknowledgement, p99 | 100 ms | 730 ms | 756 ms | 314 ms |
| cores a node | | 2.25 | 2.6 | 2.4 to 2.8 |
| memory | 2 GiB | 2.6 GiB | 2.7 GiB | |
| ready after a kill of 6 s | 10 s | | 17 s | 60 s |

The last column's run had that kill in it, and is from before the stages overlapped. Under the plain coast its three nodes used 5.86 cores to 901194a's 5.70, where the aim was 0.6 of that.
Offline, `fuse` took 33.8 core-seconds to 21.7 for 40 s of the coast, side by side on a busy machine. Fusion is about four fifths of that.

At 4b740df, with no fault: pictures 1.25 s, late scans 11.7 s, finals 12.2 s, acknowledgements 259 ms, 2.7 cores and 2.5 GiB. At 54fccbb, twice the scans for a minute lost no timely report, with pictures at 2.4 s and 5.4 GiB.

**After a power cut on all three,** 54fccbb showed no picture until the load ended. With the longer queue of steps (928910d), on one shared machine with four cores for each node, a kill of all for 7 s had pictures back 16 s after the start,
at 3.2 GiB, and 6.9% of that minute's timely reports were refused. Then a storm was made cheaper (a537d62): scans that are already late are refused as a whole, after 3 s.
The same kill then gave 12 s and 2.9%. **On the virtual machines, a power cut of 5 s took 35 s for acknowledgements and 85 s for pictures,** where the limit is 8, with 8.5% refused and 4.2 GiB.

We guessed that the gateway's bound on reports awaiting a verdict kept the backlog from shrinking, and doubled it, with eight times the room for late scans and every refusal held (3ff3ba7). It was worse, and was taken back: no picture in 130 s,
four times the duplicates, and 5.5 GiB. Each of these is one run, and the tracker changed between the last two.

**The bottleneck is processor time.** Of a node's 2.5 cores under the hard load, about 0.7 is the two steps with their pictures, 0.45 drawing revisions, 0.2 to 0.35 the collector, 0.3 history and 0.15 JSON.
A replica that has fallen behind must repeat every step since its checkpoint, up to 19 s of them and the outage, with what is left. These would remove work. The first has since been built, with more: see [catching-up.md](catching-up.md).

- **A fresher checkpoint** from a peer that is current, which would make a single restart nearly free; and one every 5 s, with the replicas in turn, for when all have failed.
- **Only the leader writing history,** always, and not just when the others are behind.
- **Revisions that reuse the weights** of the live step.

[speed-steady](speed-steady.md) says what became of the last two.
