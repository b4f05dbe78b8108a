# The heap's room, and what a node keeps alive

**Problem.** The collector took 0.24 to 0.30 of a core on each node that computes the coast, and 30 to 37% of nodes with two or three sectors. Its cost is what is alive, times the garbage, over the room.
The figures are from a shared Xeon whose load was 20 to 200, one run each.

| change | what showed the need | its own gain |
| --- | --- | --- |
| the room is never under half of what is alive, and is all of it while a node is short of cores | one budget of 1,700 MiB served any node, and left one with 3 GB alive 40% | by arithmetic, 0.4 of the collections on such a node. Not measured |
| the ceiling and the huge pages follow the cores, up to half of the machine's memory | they ended at 3.6 and 3.2 GB | not measured |
| a collection in a lull is begun by one allocation, and not by `runtime.GC` | that sweeps in the foreground, and yields to the scheduler for each span | 245 ms to 77 for a test heap of 1 GB. On the coast the scheduler went from 57 thousandths of a core to 27 |
| a large sector lets revision 8 go after a second | weak pointers showed five of the tracker's memories alive in a lull, where three are needed | on `fifty`, forced on: 225 MiB alive to 172. On the coast it was not measured apart |

The budget is 1,150 MiB. With five memories the coast kept 990 MB alive, and the process took 1,700 MiB. With three it kept 730, but a third of the collections began before the newest final's digest, and found 950: the process took 1,542 MiB.
A lull now begins at 800 ms in place of 600. The process then took 1,401 MiB in one run, and 2,094 in another, in which other work made its finals late.

The ceiling does not follow what is alive, but for 45% above that: a backlog would raise it just when a node must stay within its machine.

## Two memories in a lull

After the final, three of the tracker's memories are alive, since the live step's revisions need the final before. Between the live step and the final only two are needed. But more were pinned then:

| by | now |
| --- | --- |
| the replica's newest final, for its audit and its seams | it keeps a `Remnant` |
| the sector's own link to the last final step | dropped once the cut has it |
| the last cuts in the window, until the next heartbeat | shrunk when the next cut comes |
| a checkpoint's or a bookmark's whole cut, until its last byte | a `SnapshotWriter` lets each memory go as it is written |

So a node now collects from 250 to 475 ms into the second, once its queue is idle, and after the final only if it never is. On `fifty`, weak pointers showed two memories in 31 lulls of 32.

`bench --scenario coast --seed 6801 --seconds 95 --warm-up 50 --cores-per-node 4` on an idle EPYC, three runs each in turn. In the runs with a star the host was short of processors.

| | c7558094 | 7f4778e0 |
| --- | --- | --- |
| usually alive in a lull, MiB | 670 to 770 | 605 to 670 |
| a collection, in ms of threads by `gctrace`, which counts their waits too | 265; 248; 442* | 218; 287*; 234 |
| cores, all three nodes | 3.38; 3.26; 4.35* | 3.16; 3.80*; 3.21 |
| cores, the busiest | 1.46; 1.43; 1.92* | 1.38; 1.67*; 1.41 |
| the most memory, MiB | 1,411; 1,405; 1,552* | 1,400; 1,441*; 1,433 |
| the picture's p99, ms | 283; 279; 436* | 303; 372*; 314 |

It gains about 4% of the cores. **The peak did not fall, as we had expected it to:** a checkpoint's second still allocates 150 MiB more, on top of the memory that it pins.
The p99 was 20 to 35 ms worse in both quiet runs, with the same median. It is of 45 seconds, so that is one second in each, and we did not find its cause.

### Not taken: a collection every other second

With 615 MiB alive and 330 of garbage a second, two seconds fit 1,300 MiB, which a checkpoint reaches anyway. The [its patch](attempts/node-two-seconds.patch) has that budget, and foresees a checkpoint's garbage from the second 15 before. Seed 6802, likewise:

| | 24c23555 | with it |
| --- | --- | --- |
| collections in 35 s | 34; 34; 34* | 29; 29; 28* |
| cores, all three nodes | 3.60; 3.29; 4.59* | 3.19; 3.28; 4.01* |
| the most memory, MiB | 1,400; 1,372; 1,475* | 1,553; 1,584; 1,589* |

Too few lulls find as little as 640 MiB alive, so only one collection in six was saved. By that count the gain is 0.03 of a core on a node, for 180 MiB and the target for memory. It is worth trying again once a second's garbage is under 280 MiB.

## After outages

`CORES_PER_NODE=4 make/outages` at 7f4778e0, on the idle EPYC, once. **It fails:** the largest node took 4,161 MiB, of 4,096 that are allowed. Pictures were late for 45 s after the last outage, and acknowledgements for 11 s. The run before had [4,425 MiB, 33 s and 10 s](where-the-time-goes.md#after-outages).

Near the peak 2,940 MB were alive: about 1,250 in the tracker's memories, 230 of readings, 220 of the watch's memories, 150 of the log's bytes and 90 of a packed live memory. The ceiling is 45% above what stays alive, so it follows those.

| option | why not |
| --- | --- |
| a ceiling only 30% above | by arithmetic it passes, and the collector then costs nearly twice as much just when pictures are late |
| overtaken finals keep the watch's memory and a packed live one only for checkpoints, and not in every round | about 150 MB, and two thirds of the packing. But a replica that is behind would have no bookmarks. Not built |

## Revision 8

A revision is drawn only if it is read, so its cut pins its step and the final before that. It goes once a later revision has replaced it. But the deepest revision of a step is of a second that the next step most often does not revise.
With many sites, some scan is 8 s late in nearly every second, and few are 9 s late. So revision 8 waited 2.4 s for its final.

| option | why not |
| --- | --- |
| draw it, and keep the bytes | a third drawing of the coast each second |
| cut a new revision in every step, once a second has had one | nine times the revisions on a quiet coast, and other outputs |
| drop every revision after a second | a reader of a recent second would cause a replay |

Whoever asks for that second's newest picture now waits up to 1.4 s for the final. To ask for revision 8 by its number then costs a replay, as any replaced revision does.
One scan that is 3 to 7 s late, on a large coast where no later one is, still pins its step until the finals.

## Open reports

They hold about 200 MiB, where the target was 90: 75 of the log's bytes, 25 of keys, and 20 for each memory's newest readings.
To park the log's bytes would move them to the system's cache and save only their room, for a write and a read of each. Not built.

## A collection that did not begin

The allocation that begins a collection was of 64 KiB. Until Go has swept after the last collection it leaves 1 MiB of room whatever it is told, so on a busy machine the lull passed unused.
The test showed that in 21 runs of 120, on crowded cores. With 2 MiB it passed 120 of 120.
