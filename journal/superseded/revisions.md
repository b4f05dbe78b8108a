**Superseded** by [sectors](../sectors.md). The last commit with this mechanism is 901194a.

# Revisions within 2 s

## The problem

On three virtual machines, revisions missed their 2 s in [74% of the seconds](fault-checking.md#one-machine-at-a-time), by up to 11 s, and seven pictures missed theirs. We had blamed a shortage of cores.
But idle clusters of 100 vessels took up to 1.8 s too.

## Where the time went

We logged each step of each of the strait's versions, on the nodes and in the checker's console, at the full coast on two cores a node. The strait is two regions, with about seven revisions a second each.
These are the larger region's, in ms after the cut, as median / worst of 17 s without a fault. One run each.

| | one wave a second (`b1ce4d7`) | evenly spaced (`8c878ba`) | and yielding only briefly |
| --- | --- | --- | --- |
| the longest that a report waits for the cut | 1,400 | 1,040 | 1,040 |
| computed, which itself takes 25 | 172 / 508 | 87 / 559 | 85 / 513 |
| fetched from that replica, 1.4 MB | 179 / 508 | 93 / 559 | 88 / 516 |
| in JSON, 3.7 MB | 195 / 511 | 110 / 563 | 96 / 528 |
| its turn on the stream | 285 / 640 | 120 / 575 | 101 / 528 |
| read by the console, which takes 14 to check each | 317 / 658 | 131 / 615 | 114 / 537 |

**Most of it was the schedule.** Revision 0 was cut at t + 0.1 s and revision 1 at t + 1.5 s, which left it 0.6 s. It was also the last of its wave: behind a final that all the others rested on, and up to
eight revisions that were cut at the same moment, and had to be sent and read first.

Work was not being repeated, as we had guessed: 122 revisions were computed 122 times. Nor does computing dominate. A profile of the node that served the console gave 0.10 core to computing its third of the revisions,
about 0.17 to writing JSON, and about 0.1 to sending it.

## What we changed

1. **Even spacing.** Revision k is cut at t + 0.1 + 1.04 k s, which still puts the final at 10.5 s. No report waits over 1.04 s. The open seconds' cuts come 40 ms apart, the newest second first, so they need not queue,
   and they rest on a final that is 0.6 s old. The final is now the last version of its second, so its wait for [the neighbours](seams.md) holds up nothing for 0.6 s. Every digest but revision 0's changed with that number.
   A quiet log gets a tick for a revision that is 50 ms overdue.
2. **Giving way is bounded** (`watch/turns.go`). A revision used to wait for a spare core until it was dropped, and so did the next, until the final: those were the 11 s. Now it waits until revision 0 should be out,
   or for as long as the last one took, and nine times that on a node that is behind. Old revisions have turns of their own.
3. **A busy replica declines,** and every node goes on to the same next one. With equal shares, the node that also wrote the JSON had its revisions 0.5 to 1.1 s after the cut, and the other had them in 0.1 to 0.5.
4. **Revision 0 waits at most 0.4 s** on a stream for revisions that are not ready, and not 2 s (`watch/lag.go`). We did not make it 0: for that long they can still be on time, and a version that is passed over can never be sent.
5. **A stream that is late leaves out the odd revisions** for a while. With the fourth change alone it always lost the last of each second, so the oldest pictures waited 6 to 9 s for their finals.
6. **The Go client asks a node whether it lives** after 125 to 250 ms of silence on a stream of revisions, and so leaves a frozen one in 0.75 s, from 1.7. Other clients must do likewise to meet this deadline when their own node freezes.

We considered two waves a second, which doubles the cost, and sending only the revisions of the seconds that late reports belong to. A count on the simulated coast showed that those are about five in seven already.

## Results

**Small clusters** (`coastpic faults --clusters 1 --faults 36`, seeds 21 to 24, two cores each). The worst revision while one machine failed was 1.72 s (`5e9c341`), from 6.2 s. With no fault it was 1.1 s, from 1.4.
Seed 24 failed *each revision holds what was acknowledged* both before and after: two clocks were ahead at once, which is a [known limit](../../docs/promises.md#4-on-time).

**The full coast** under `coastpic check`, with one console of revisions, for 85 s on one shared machine. One node after another was killed, frozen (the console's own) and killed, for 5 s each. For 1.4 cores, a real-time process took 30% of each of two,
and 25% of the checker's. The old code then behaves much as it did on the virtual machines. Each row is one run, and those from `5e9c341` on kept every promise of safety.

| cores a node | | seconds over 2 s, of 96 | worst revision | worst picture | acknowledgement p99 |
| --- | --- | --- | --- | --- | --- |
| 2 | before | 28 | 4.1 s | 1.4 s | 415 ms |
| 2 | `5e9c341` | 0 | 1.96 s | 0.8 s | 430 ms |
| 2 | **`0eb4d19`** | **2** | **4.0 s** | 0.7 s | 536 ms |
| 1.4 | before, twice | 80, 78 | 11.5, 11.4 s | 2.3, 1.6 s | 921, 581 ms |
| 1.4 | changes 1, 2, 4 and 6, resting 1 and 4 times the last revision | 30 | 6.3 s | 1.3 s | 818 ms |
| 1.4 | the same, resting only when behind (`736ba15`) | 32 | 9.1 s | 1.2 s | 1,025 ms |
| 1.4 | with declining | 41 | 10.4 s | 1.6 s | 1,553 ms |
| 1.4 | all six (`089db2f`) | 53 | 8.3 s | 1.4 s | 1,087 ms |
| 1.4 | **`0eb4d19`** | **54** | **11.2 s** | 1.6 s | 986 ms |

**So the deadline holds where there are cores to spare, and still does not where there are none.** With two cores, the two misses came as the last node returned. At 1.4, two nodes must carry all and serve a third's recovery,
and revisions give way. The rows from "with declining" on also have the settling of finals, and the machine's load varied, so **these runs do not show that declining or thinning helps.** On a slower machine, overloaded throughout, thinning gave median delays of 6.0, 9.6 and 11.2 s, against 8.2, 10.6 and 11.3 s without.
On separate machines, at the full coast and under faults, revisions then missed in [49% of the seconds](fault-checking.md#one-machine-at-a-time), and no picture did.

## What it costs an overloaded node

Two clusters ran side by side under `coastpic load`, old and new, on one core's worth a node, with one killed for 8 s. Then they changed places. Cells are the share of attempts answered `retry`, of which 0.5% is the kill's own.

| | old | new |
| --- | --- | --- |
| `089db2f` and the commit before it, on a busier machine | 35%, 27% | **49%, 38%** |
| no ticks for a log that is slow (`93c2301`) | 1.2%, 0.5% | **14%**, 0.9% |
| **and a tenth of a thread through a lasting overload** (`0eb4d19`) | 1.3%, 0.5% | 1.2%, 0.6% |

We had thought that the kernel's fair shares would bound revisions well enough, and that a tick was free. But a leader whose log lagged took that for silence, and could tick twenty times a second. And each lull of an overload let revisions run freely.
The last version still costs something there: the median acknowledgement took 142 and 106 ms, against 121 and 84, and the median picture 28 ms longer.

## Memory under faults

We took heap profiles every 3 s of the last run on two cores, and changed nothing. What was alive rose from 0.9 GB to 1.5 on the worst node, which then held 2.6 GiB: a node that has been behind gives the collector 80% of room for 5 s, and not 30.
No one thing grew. Of the 640 MB, 120 were regions' reports, about 250 were history's buffers and decoded records, and about 90 look like pictures on their way. We take the first two for history's replays, but did not confirm it.
