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
