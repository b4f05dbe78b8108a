# Placing work by its measured cost

**Outcome.** A pure planner on the directory's leader makes one change when a node's steps have taken over half its time for 8 s. It hands a sector's steps to another node, or divides the sector.
It replaces the moves by bytes logged ([growth](growth.md)). [docs/sectors.md](../docs/sectors.md#when-a-node-is-busy) has its rules.

The first build, in 86153a0a, once took catching up for load, and divided a sector after the load had ended. A division cannot be undone, so the second only moved. The third [divides again](#the-third-build).

## What it measures

| measure | why, or why not |
| --- | --- |
| bytes logged | They say nothing of a crowd's density, or of the machine |
| the share of time in which a step runs (`SPARE`) | It is 0 after any outage, and cannot go below that, so it does not say how much is lacking |
| **the median time of the last seven steps of each memory** | Kept. A stall is one long step, and a backlog is more steps. Steps that overlap share their time, so sectors add up |
| idle time of the node's own cores | Kept, for the target. On a busy machine an empty node has no steps, and no room either |

Slow steps on a node that uses under 0.4 of a core are other programs' doing, and count for nothing. A backlog from the sites does slow the steps, so the planner waits while over a quarter of the reports are late or repeats.

A recorder has no load, but must be able to take its sector's. So it counts when a node's room is judged, and not when its load is.

## The runs of the first build

`filling-strait` and variations, on real processes of a busy machine. Each row is one run, and the planner changed between them, so they do not compare closely. The busy nodes had one core each.

| the planner then | load, and spare nodes | what happened | seconds late, or without a picture |
| --- | --- | --- | --- |
| 30 s of calm after each change of the directory's lead | 4,000 in the strait; one | On busy nodes the lead moved every 10 s. It divided 50 s late, and cut off only 13% | 35, and still late at the end |
| every node follows the loads | 2,200, and 3,000 outside it; one | It divided, but the new half's finals were put off. So it was never measured, and never moved | 64 |
| three live steps are a measure | the same; three | The first move waited 30 s for the replica that it was to remove | 28 |
| a move needs only verdicts, and one replica that is as far as any | 2,000 and 2,600; three | It divided at 72 s, and had moved a replica by 89 s. Other work had the other two spare cores, with 0.26 idle, so it rightly left those | 10, the worst by 3.5 s |
| the same | 4,000; one of two cores, shared with the load | It moved the whole sector there, 5 s after the first late picture, and then said that only larger nodes would do | 30, the worst by 6.0 s |
| the same, with `--replicas 1` | 4,000; one of three cores | That node was busy for a moment, so it divided first. The move then left no replica to give verdicts, and **12,089 timely reports were refused** | 73 |

After the last, a target needs only the idle cores that the sector uses, and a sector of one replica is left alone. We made no run of these loads with the planner off, none on nodes of several cores, and none with 10,000 vessels.

## The runs of the second build

In the simulation, two sectors of 0.4 each shared three of six nodes. One move left four nodes at 0.4, no scan was refused, and nothing moved again.

On real processes of a busy machine, `fifty` was two sectors on three of six nodes, each of one core. Each row is one run of 90 s.

| vessels in the strait | the busiest node's load | what happened |
| --- | --- | --- |
| 900, and 1,500 | 0.4 to 0.5, and briefly 0.56 | nothing moved, and no picture was late |
| 2,100 | 0.5 to 0.7 | the quiet sector left that node in 11 s. No report was refused, and one second's picture took 2.1 s |

That move changed the roles, so a node that had only recorded the quiet sector began to compute it, and became the busiest. That build did not foresee it.

## Wrong guesses

- **That a load of 0.7 is early enough.** On one core the processor is full at about 0.6, since the log, verdicts and history need the rest. The limit is now 0.5. `status` warns only from 0.7.
- **That the same advice must stand for 8 s.** After a division, noise decides which half should move, and a simulated move came 77 s late. Now it is the node that must stay busy.
- **That cutting off a tenth is worth it.** Two halves cost about 15% more than the whole, so it must be a fifth.

## The third build

**Roles.** Which replica records followed from all the placements, so any move could change any role.

| option | why, or why not |
| --- | --- |
| The planner works out the roles that each move would give | It could foresee them, but not choose. A replica that moved to a larger node might only record there |
| Roles follow from the measured loads | Nodes would differ about them, and noise would swap them |
| **The planner names the recorders, in the directory** | Kept. It names every sector's at each change, so no other role moves |

So it moves the *recorder*, which computes on its new node, and the busy node then records. Two replicas compute all the while, and a crowd reaches larger nodes in two moves, where it took three.
If the recorder's own node has room, nothing moves at all. In 200 random clusters with noisy loads, every role was as foreseen, and no change was undone by the next.

**A new cluster** dealt its sectors out in turn. Of five coasts on six nodes, one node then computed the two largest, with 396 sites and the strait. Now the largest choose first, and the most is 244.

**Dividing** needs the sector alone to be busy on every node that computes it, and no backlog from the sites. It also needs the node to have used more of its machine than other programs have.
On separate machines a live step took 600 to 1,000 ms for the first 30 s of the coast, and 200 afterwards. So a sector whose log leaps to three times its recent rate stays whole for 45 s.

In the simulation a sector filled from 0.4 of a machine to 1.4 in 30 s, beside three spare nodes. No scan was refused. By where the half minute fell, it was on time 0 to 27 s after it had filled.

- **The first try failed 7 runs of 20.** It weighed the seams by the newest final, which is 11 s old, and the fork came 18 s later still. One half then had 89% of the work.
  The seams are now weighed by the live step too, and the growth between the two is carried on for 30 s.

**`filling-strait` on real nodes** ran once, for 140 s, on three nodes of four cores with three spare. None of 42,000 pictures was missed, the worst took 1,184 ms, and none of 18,391,950 timely reports was refused.
That was without a division. At loads of 0.54 to 0.84 the planner asked for one four times, and each time found no border that left each half under 80% of the work.

**Ten coasts on sixteen machines** showed two more faults. The planner divided a sector of 25,600 vessels, and its new half took 69 s to leave the first node. Neither remedy has been run there.

- The move waited for every replica to be current, even the overloaded one that was to leave. Now it waits only for those that stay.
- Two of the three largest sectors shared two nodes, each of which computed one and recorded the other, while three nodes only recorded. Placing now counts a recorder as a fifth.

## Dividing while cold

A sector whose sites had just begun stayed whole for 45 s, however large it was. Now it may divide at once if its load is over 2, which is busy even at a quarter of the cost.

In the simulation, a sector cost 2.5 times its load for 35 s, beside three spare nodes, and was marked cold by hand. The three runs began 0, 10 and 20 s into a half minute.

| warm load | the last late picture, s: whole for 45 s | dividing from a load of 1.5 |
| --- | --- | --- |
| 1.0 | 81, 103, 92 | 51, 72, 62 |
| 0.7 | 40, 40, 40 | 40, 54, 47 |

The second row is why the limit is 2. We did not shorten the 30 s of calm after founding: it would gain about 10 s, and only where sites begin as the nodes do.

## What is left

- A crowd in the middle of a sector needs a border on each side, and neither alone may spare it a fifth. The planner weighs only one division at a time.
- A division waits for the next half minute, where history's files end. That is most of the time for which a strait is late.
- It does not clear a large node of a quiet sector to make room for a crowd. `rebalance` and `divide` still choose nodes by bytes logged.
