# Even sectors from the first second

**Outcome.** A coast file may say about how many vessels are where (`traffic`). A new coast is then cut into strips of about 10,000 vessels each, and placed by those weights.
A file without it is cut as before.

## The problem

Sectors were cut at the widest gap between sites, anywhere in the middle third, until none had over 240. Ten coasts got six sectors of 12,000 to 33,000 vessels.
Two replicas compute each, so on sixteen nodes a quarter computed nothing, while two never worked off the backlog of their start ([the runs](where-the-time-goes.md#on-separate-machines)).

## The options

Only the last was built.

| option | why, or why not |
| --- | --- |
| Let the planner divide in the first seconds | A division waits for the next half minute, which is all of the cold start. And an overloaded sector's pictures stop while it runs the finals that it has put off |
| Cut evenly by the count of sites, or at fewer | It would move the borders of every large coast file, so `fuse` would no longer give a running cluster's regions. A strait of 10,000 vessels has 14 sites, so it would still be uneven |
| `init` chooses borders for the number of nodes | Likewise: the layout would no longer follow from the file that its user has |
| A count of tracks for each site | A thousand figures that nobody has before the first start. Sites are also in the log |
| **A few boxes with a count of vessels** | An authority knows those. Two lines describe ten coasts |

Each box's vessels are shared equally among the sites that see into it. A strip's weight is that of all the sites that see into it, so a site near a border counts twice.
The strips with the least sum of squared weights are found by dynamic programming. That is even, and keeps borders out of crowds, with no rule for either.

## The figures

Seed 5, counted from the simulator's truth in its fourth second. The coast files give the scenario's two counts: the strait's, and the rest. Each sector's weight was within 6% of its vessels.

| | by sites | by traffic |
| --- | --- | --- |
| five coasts: sectors, and their vessels | 4, of 10,507 to 19,613 | 6, of 7,859 to 12,828 |
| the most that one of six nodes computes; over the mean | 26,162; 1.31 | 20,687; 1.03 |
| ten coasts: sectors, and their vessels | 6, of 12,211 to 32,725 | 12, of 8,069 to 13,985 |
| the most that one of eight nodes computes; over the mean | 35,013; 1.17 | 30,908; 1.03 |
| and one of sixteen | 32,725; 2.18 | 18,461; 1.23 |

With 12,000 to a sector, five coasts would have ten computing replicas on six nodes, and the busiest about 24,000 vessels.

## Getting back to the present

In the simulation, six sectors on six nodes cost 2.5 times as much for their first 35 s. With a steady load of 0.5, 0.7 and 0.9 a node, no picture was over 8 s old, and all were on time after 15, 15 and 45 s.
One run each. So the [ranks and keepers](present-first.md#short-of-cores) suffice where sectors are even, and nothing was added to them.

On real processes, `coast` was cut into six sectors on six nodes with `GOMAXPROCS=1`: five coasts to a fifth of the scale. The machine was very busy, but the nodes were not pinned, and a node adds threads, so it could take over a core.
In seconds 45 to 80 no picture was missed, the median took 379 ms and the slowest 1% 1,102, and no timely report was refused. The nodes took 0.58 to 0.88 cores. No sector overtook its finals. One run.

The same on three nodes, each pinned to two cores that other work shared, is 2,000 vessels a core, where five coasts have 2,500. In seconds 60 to 110 none was missed: 354 ms, and 1,235. The nodes took 1.3 to 1.7 cores. One run.

## The question for separate machines

A machine of 32 cores that others share cannot hold five coasts. With even sectors, and the ranks that the last runs lacked: do five and ten coasts get back to the present after their start, and on how many cores?

They do, on six nodes of 4 cores and twelve of 8, with a median of under 0.5 s. Their slowest 1% take about 2 s, and miss the target: see [the third table](where-the-time-goes.md#third-table-1f6c508f-with-even-sectors).

## What is left

- The count of sectors does not know the count of nodes.
- Remote sites have no weight, so an ocean is still cut by its sites.
- Borders all run one way. An island's strips each have two shores.
