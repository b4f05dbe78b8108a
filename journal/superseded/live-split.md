**Superseded** by [sectors](../sectors.md). The last commit with this mechanism is 901194a.

# Splitting a region while live

A region is fused whole on each replica, so one strait is bounded by one machine however many there are. [splitting.md](../sectors.md)
says how a split works. This says why it has that shape, and what went wrong on the way.

## Designs
These were decided by argument. Only the last was built.

| option | what was wrong with it |
| --- | --- |
| change the coast file, and restart the regions | new ids, and a gap |
| copy the parent's checkpoint into the new region | it would depend on something that is not in its log, and a large state would have to cross against a deadline |
| two new regions, and the parent retires | twice the logs and handovers; streams and history must learn of regions that end |
| a log of layouts, which names the time | a parent that hears late goes on accepting reports that other gateways send to the child: they count twice |
| a lease on the layout | every gateway would depend on one more log, in clusters that never split |
| **the parent shrinks, and its own log names the time** | kept |

Two logs cannot commit to one deadline, so only the parent has one, and it sets that itself. Everything else may be late at the cost
of a `retry`. Arrays have a slot for each of 32 possible splits from the start, which spared the gateway, the streams and the archive any
locking, and the archive any knowledge of splits.

## Ids
We expected the seams' handovers to be enough. Offline, on the strait of 3,000 vessels, split through its middle, over the 30 s from
just before the split (seeds 7, 8 and 9, changes of id in revision 0):

| | 7 | 8 | 9 |
| --- | --- | --- | --- |
| no split | 8 | 30 | 23 |
| handovers as they were | 42 | 34 | 22 |
| recognise a vessel by where its labels were at the last final | 26 | 30 | 22 |
| **never take a name from a vessel that still has one of its labels** | 14 | 30 | 22 |
| both | 14 | 30 | 22 |

A handover is 10 to 20 s old when revision 0 uses it. Two vessels that had passed each other since were made to swap ids, and swapped
back 11 s later. Every seam had this fault, but seams lie in quiet water. Never swapping at all gave 16 on seed 7, and doubled the finals' changes.

Seed 7 also showed one id in both regions, 8 times. The parent let the vessels that it had given away coast, and when a site reused one
of their labels in the parent's water, it showed them again. It now forgets them at once.

## How long to listen
With wrong sites (`wrong-all`, seed 8), the error after the split was 1.66 times the informed oracle's after 20 s of listening, and 0.86
after 40 s, 80 s or no split: the new region's audit needs that long. Seed 7 showed no difference, and ANEES stayed below 0.4 in all.
A moored vessel that is heard every 3 minutes vanished at the split, so a region that holds any such listened for 220 s, until [the handovers carried those reports](hot-regions.md).

## Does it relieve the strait of 10,000 vessels?
It halves the fusion on each machine. Processor time for one picture, offline on one thread, median over 15 to 20 s (seeds 7, 8, 9):

| | revision 0, ms | final, ms |
| --- | --- | --- |
| the parent, in the 20 s before | 184, 187, 197 | 222, 229, 227 |
| the parent, after | 91, 93, 94 | 101, 113, 107 |
| the new region, after | 105, 93, 110 | 129, 114, 115 |

The busier half hears 58% of the reports. Live, on six nodes, that strait (105,000 reports a second) cost each of the parent's three about
1.1 cores, and each of the new region's 0.6 while it listened. **We have no live delays for it after the split.** Both runs shared a
machine whose load average rose past 140, and fell into a storm of retries: one during the warm-up, the other before the split was asked for.
They do show that a split is no cure for overload. The warm-up adds half as many records again, before it takes any away.

So the first default for an unasked split, 150,000 reports a second, was a cautious guess that left that strait whole. [Larger clusters now split sooner](hot-regions.md).

A strait of 1,500 vessels ran cleanly on the same six nodes, with a replica of the parent killed in the warm-up and one of the new region
at the split. Twenty consoles missed none of 2,700 seconds (p99 189 ms, worst 296 ms), no version went back, no `retry` was seen, and
revision 0 met every limit: 0.05% missed, 0.06% doubled, 0.28 changes of id per vessel-hour. The finals' score was void, since the load
did not yet fetch those of a new region. Once each, we also split under a browser, upgraded after a split, and changed the coast file
after one and split again.

## What is left
- A seam in a crowd is still worse than none. At 10,000 vessels, seed 9 showed one id on two vessels 11 km apart, one in each region,
  for 3 s. We did not find the cause. Seeds 7 and 8 showed none.
- The scorer's rule for stale sources knows only the first layout, and so raises false alarms after a split.
- Regions never merge again.
