# Finals wait for their neighbours' mail

**The problem.** After a plain outage, 28% and 35% of the finals of two coasts with several sectors differed from an offline fusion of the accepted reports.
A sector's first record after the gap cut all the gap's finals at once. The neighbours' letters for those seconds then came too late, and so did their notices.

The notices matter as much as the letters. Final t reads the neighbour's notice of t − 2 s, and a title lapses after 5 s without one. So the sectors must go through a gap in step, two finals for each exchange.

## Options

Only the last was built. The others were rejected by reading.

| option | why not |
| --- | --- |
| Hold the log's clock until the mail has come | Verdicts would wait too, and timely reports would become late |
| Let the cuts trail the clock | History, checkpoints and versions all take a cut to belong to the first record at its time |
| Draw the finals again when the mail comes | A final never changes. Repairing only the memory is not enough, since its notices have gone out |
| Time out by the ticks alone | The patience after an outage depends on the gaps between ticks, which no export has. The checker could not recompute `unheard` |
| **Cut on time, keep the final's input open, and hand the cut out later** | chosen |

A watermark in each parcel says which seconds are complete. A timeout is a record of mail that the sector's own replicas log. `Outcome.Due` has the cuts at their times, for history, and `Outcome.Cuts` has them once they can be drawn.

## Results

Four sectors of real nodes, 60 ships that cross the borders, and 15 s without the nodes. One run each, on three busy cores.

| killed | finals | say `unheard` | differ from `fuse` | differ, and do not say so |
| --- | --- | --- | --- | --- |
| all three nodes | 212 | 0 | 0 | 0 |
| three of six, first attempt | 204 | 82 | 73 | 4 |
| all three, as it is now | 196 | 0 | 0 | 0 |
| three of six, as it is now | 200 | 156 | 71 | 0 |

`coastpic faults --scenario borders --strait-vessels 120` kept every promise of safety, and all that is owed, in both of these:

| faults | finals | say `unheard` |
| --- | --- | --- |
| `--outages --seed 71`: a majority frozen, killed and cut off | 931 | 0 |
| `--sectors --nodes 6 --seed 72`: a sector's nodes frozen, and killed | 687 | 657 |

Offline, `borders` with seed 73 flags none of its 145,602 tracks `border` after the first 15 s.

**A wrong guess.** We thought that a sector which gets all its mail has nothing to say. The four finals above were of one that had been down. It got every notice, but its neighbours had made those without its own, and had renamed its vessels.
A notice now carries the second of the newest lack that it rests on. It is that second which spreads, and not the time of hearing, or two sectors would keep each other flagged for ever.

## The finals after an unheard one

Their memory has differed, and it never quite returns. Three sectors in one process, 75 vessels of `borders`, the middle one down from second 20 to 35:

| minute | finals | say `unheard` | differ in any byte | tracks with another id | furthest apart |
| --- | --- | --- | --- | --- | --- |
| 1 | 518 | 353 | 120 | 0 | 2.7 m |
| 2 | 420 | 420 | 129 | 0 | under 5 cm |
| 7 | 420 | 420 | 61 | 0 | under 5 cm |
| 10 | 420 | 0 | 49 | 0 | under 5 cm |

To flag every final that may differ, `unheard` would have to stay for ever, and would say nothing. It stays for 451 s, the longest that a missed report could have been remembered. A timeout after which nothing proves to have been missed flags only the finals around it.

## Costs, and what is left

- Each pair of sectors exchanges two small records a second each way, even when idle. That grows with the square of their number.
- After an outage, a sector's pictures wait for the slowest neighbour, for up to 90 s. We did not measure that at full load.
- A waiting final has its sites, their standings and the operators' rulings fixed at its cut. A first letter from an unknown site is counted as missed. A quarantine whose word was cut off by the outage takes effect late, with no flag.
- A sector with no tracks that is down for over a minute passes over those seconds. Their empty finals do not say `unheard`.
