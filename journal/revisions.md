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
