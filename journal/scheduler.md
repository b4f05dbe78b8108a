# One queue, earliest deadline first

**A node's heavy work now takes turns in one queue, ordered by deadline, and each node draws the revisions that its own readers read.**
That replaced three sets of turns, a global flag, and the rules by which replicas shared out revisions.

## The problem

Go has no priorities. At 901194a, whatever was late set a process-wide flag, and twelve pools of workers each had their own rule for giving way to it
([short-of-cores](superseded/short-of-cores.md), [speed-bursts](superseded/speed-bursts.md)). Nobody could say what would run next. Revisions gave way most, and under
the hard load half of the late scans missed their 2 s, with no fault at all.

## The queue

`deadline.Queue` is a list of work in order of deadline. A piece of work begins once those before it leave a core over. A step of the fusion counts as all the cores.

| work | due |
| --- | --- |
| decoding a scan | 0.1 s after it is let in |
| a live step, and then its alerts | 0.3 s and 0.6 s after its cut |
| a region's revision 0, for its readers | 0.25 s after one asks |
| a final step | 0.5 s after its cut |
| a revision in between | 1 s after its cut; if it has not begun by then, it is left out |
| digests, and what history keeps of a cut | 1.2 s after its cut |
| old pictures and exports | admitted only to an idle core; then each 10 ms of work within 3 s |
| writing history | 2 minutes after the record |

Three rules differ from the textbook's.

- **Urgent work never waits for less urgent work that has begun.** A goroutine cannot be stopped, so both run for that moment.
- **An overdue step goes behind the scans that wait now.** After an outage its deadline is long past, and would otherwise shut sites out until the replica had caught up.
- **Work keeps its cores for half a second at most,** and then runs on uncounted. A test with a picture that never finishes showed why: four of those stopped the whole node.

A turn decides when a step runs, and never what it reads. `TestReplicasThatDrawDifferentSubsetsAgree` holds replicas to the same bytes whatever each has drawn.

## What we got wrong

- **Deadlines that ran from when work was ready.** It looked neat, and needed no clock. But a second's work is a chain: live step, digest, final step, digest. On a node that was getting 1.6 cores, each
  link waited out its own allowance behind revisions, whose allowances were always fresh too. The chain took longer than a second, pictures fell 16 s behind, and nodes reached 5.6 GiB. Deadlines now run from the cut.
- **Letting the finals run ahead** of the live steps while catching up. Each finished step waits with its tracks until it can be shown in order, which was 2 GB of the above. There is now one chain of steps, with alerts and digests as later stages.
- **Sizing the window of cuts by the last picture to leave it.** A new cluster's first picture is empty, so the window thought that it could hold 37 s of cuts, and a node reached 8 GiB. A cut now stays for 2 s, whatever its size.

## Who draws

All of a sector's regions move together, and every replica runs every step. So a replica announces one list of versions for the sector, once their step has run, and a version's number says which revision of which second it is.
A node asks its own replica for a picture, and another only if its own is missing, behind or slow.

The replicas used to take turns at revisions, and send each other the results. That saves work when every node has a reader of the same revisions. But it needed turns, declining, four kinds of patience and the thinning of late streams,
and its load rose by half just when a node failed. A revision now associates nothing, so we took the simpler way.
