**Superseded** by [sectors](../sectors.md). The last commit with this mechanism is 901194a.

# Hot regions: splits, moves and leads, with no operator

[Ten coasts](../scale.md) missed their delays because of one region of 88,000 reports a second. Its three machines held five other regions each, and
the slowest of them decided the run if it led. Three things now happen unasked: leads follow cost, crowded nodes give regions away, and a hot region splits early.

## The stand-in, and what it showed

Ten coasts need 32 machines, so we tuned on a piece of them: the same strait of 10,000 vessels, on 480 km with 22,000 other vessels and 126 sites. That is
about 320,000 reports a second, with the strait in two regions of about 80,000 and 70,000, read by 872 consoles. Fourteen nodes had two cores each of one
32-core machine. A busy loop shared the cores of whichever node first led the larger region, to stand for a slow machine. Each row is one run of 40 s.

| | seed | warm-up, s | picture p50 / p99, ms | strait's p50 / p99 | worst through failures | nodes' cores |
| --- | --- | --- | --- | --- | --- | --- |
| before | 2 | 25 | 248 / 984 | 543 / 1,092 | 1,110 | 14.2 |
| before | 3 | 25 | 222 / 1,131 | 404 / 1,140 | 1,120 | 13.8 |
| all three, first version | 2 | 135 | 187 / 375 | 227 / 411 | 910 | 13.2 |
| `4ece1ec`, with all three turned off | 4 | 60 | 185 / 658 | 355 / 695 | 770 | 11.8 |
| leads and moves | 4 | 60 | 199 / 485 | 246 / 531 | 840 | 11.2 |
| **all three** | 4 | 135 | 184 / **427** | 252 / 432 | 940 | 13.3 |
| **all three** | 5 | 135 | 181 / **331** | 228 / 394 | 740 | 12.2 |

Only the last four share a commit, and the warm-ups differ, so the first two flatter the change. Most of the gain in the strait's median is from leads and moves. Splits take
another 100 ms off its tail, for 18% more processor time here, where the strait is nearly half of the coast. The failures were the strait's leader frozen for 8 s, and later
killed for 5, as seen by 15 consoles. **The stand-in never reproduced the 5.9 s of ten coasts,** so it does not show that this is mended. [Ten coasts were run afterwards](../scale.md#ten-coasts-at-887e09f).

One more run of all three (seed 3) collapsed from about second 150: p99 1,823 ms, and 42% `retry`. Its host kept the cores waiting for 1,158 s in all, against 5 to 96 in the
rest, so we left it out of the table. A move was under way at the time, and cannot have helped. On seven nodes of four quick cores with no slow one, the strait's p99 went only from 315 to 281 ms.

## A finer first tiling: not possible

We expected a strait to show in the coast file, as many overlapping sites. It does not: the sites of these coasts stand evenly, and only the vessels crowd.
So the first tiling is unchanged, and a new cluster has to learn where its traffic is. That takes about two minutes, of which the first 15 s are the worst (0.8 to 1.4 s),
since no final yet tells revision 0 which tracks belong together.

## How small a region should be

A margin is 2 km on each side, and is fused twice. Splitting the busiest region of ten coasts again and again, in thousands of reports a second (seed 1):

| splits | 0 | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- | --- |
| the busiest region hears | 89 | 65 | 57 | 49 | 49 | 45 |
| all regions hear | 1,284 | 1,301 | 1,318 | 1,350 | 1,377 | 1,382 |

After two splits the best seam runs along the strait, and costs 30,000 copies to save 8,000. So a region splits above **45,000** reports of its own, which gives those two.
With fewer than twice as many nodes as replicas the halves would share machines, so the limit there stays at 150,000. The one coast's busiest region has 31,000, and is never split.

## A split in 40 s, and not 220

A new region learns by listening, and one moored vessel that is heard every 3 minutes made it listen that long. Splits go one at a time, so the strait would have waited eight minutes.
The parent cannot log the old reports again, as they would be late. Instead its handovers carry them, and the new region takes those of labels that it lacks.
Offline, with 1,200 vessels of which 60% are in harbour, and receivers that pass on each message; tracks shown in revision 0, against the same run unsplit:

| seeds 1, 2, 3 | 1 s after the split | 40 s after |
| --- | --- | --- |
| listening for 40 s | +21, +17, +6 | −27, −13, −21 |
| **and handed the reports** | +1, 0, 0 | −3, 0, −4 |

Those are counts, in which a missed and a doubled vessel cancel. `TestSplitsShowEachVesselOnceUnderItsID` is exact, and fails without the reports. A region with more than 3,000 such
reports still waits 220 s, since a handover must fit in a record. After both splits of the stand-in (seed 2), the strait's four regions had an ANEES of 0.38 in revision 0, none of 412,000 tracks
was below the floor, and no final showed an id twice.

## Leads

They were shared out by number. Now each replica says how long its finals take, as the median of nine. That suits better than timing revision 0, because all replicas compute the same
finals whoever leads, so a handover does not change what it was based on. A lead moves if the heir's burden would be a quarter less than the leader's is.

We thought that this alone could not flap. It made 46 handovers in 235 s among ten regions: a busy machine's medians wander by more than a fifth, which was the first margin. With a quarter, at least
20 ms, and the same advice four seconds running, there were 6 and 10, failures included. Three overloaded nodes with the one coast made 7 in 70 s.

## Moves

[We had decided](../growth.md) that only an administrator should move regions, as each move copies a region's history. But nobody rebalances a cluster in its first minute, or after a split in the night.
So the metadata's leader relieves a node that logs over 3 MiB a second and is 15% above the mean, once all nodes have been well for 20 s. A region above the mean counts as its load times the
square root of that ratio, which is a guess at the room that it needs. A slow machine is not given less, only spared the leads.

The first version took whichever move levelled most. That was often a hot region, which took 10 to 15 s to move and crowded its new node, so that three moves ran in a chain. Now the target
must stay uncrowded. It also moved the credentials' log, for a gain of nothing. An ordinary region moves in about a second in a new cluster, and in 7 to 15 s once it has two minutes of history.

## From the leader to the consoles

We had put half of the delay here, from the first and last console of each second. The traces of ten coasts say otherwise: the *mean* console was only 40 to 70 ms behind the first, which came at 380 to 420.
So we did not build a tree of relays. For 10,600 vessels on four cores, drawing takes 67 ms, the binary form and digest 11, and the compact form 8. Three small faults were mended:

- The compact form waited for the digest, which it does not hold.
- Each of 31 peers had the picture decoded from its binary form before anyone looked for the finished compact one, if the cut had been let go. That was the 10% in the profile.
- Those 31 each took one of the node's four turns to draw, only to wait for the same picture, and so held up its other regions.

The log now names a subject whose queue overflows. We could not make one overflow again. By reading, it was the votes on claims: with one voter dead and another slow, every scan asked again four times a second.

Beats and statuses still go from every node to all.
