**Superseded** by [sectors](../sectors.md). The last commit with this mechanism is 901194a.

# Settling finals with the neighbours

## The problem

The regions' pictures of one second must show each vessel once. [Courses](seams.md) had made doubles rare, and every mending had made them a little rarer, but each fault check at the full coast still found some:
0 to 9 track-seconds of one vessel under two ids, and up to 244 of one report in two regions. The second kind came with no fault at all. Two regions decide from two logs, which cannot be written together, so no rule that they work out apart can be exact.

We had put off the exact cure, because we thought it needed two more synced writes in the half second before each final, and would let one slow region hold up the coast.

## The options

| design | verdict |
| --- | --- |
| Better courses | Built, and kept for revision 0, which can wait for nobody. They do not reach zero: see the first column below |
| Give each label to one region by a lease | Not built. A vessel astride a seam would become two tracks with no label in common, which our checker cannot see. That hides the double and does not cure it |
| Each region logs its seam's tracks in the neighbour's log, and the final is cut later, at a fixed time | Not built. It takes 0.6 to 1 s of the 1.5 s that a final has for faults. And after an outage the log's clock leaps past the fixed time, just when it is needed |
| A final waits for its neighbours' without limit | Not built. A region without a majority would stop its neighbours' finals for as long as it was down |
| **Compare before publishing, and log only what the log must decide** | Kept. [docs/settlement.md](../sectors.md) has the rule |

Three things made it cheap.

- **A proposal need not be logged.** It is a function of the neighbour's log, so any of its replicas can give it, and on three nodes one is in the same process.
- **Agreement needs no write.** If all the proposals call for no change, then no replica can ever log one, whatever it fails to hear. So the final goes out at once. Only a change, or giving up on a neighbour, waits for the log.
- **Whoever is late gives way.** So a region may go on without a neighbour that is down, and there is still no double when that one returns.

The memory does not take part, so revision 0 never waits, and a region waits only for its direct neighbours.

## What it gives

`make outages`, seeds 1 to 8 of `antimeridian` and `seams`: 3.3 million final track-seconds in each row. The model settles with every proposal at hand, so this tests the rule and not the waiting.

| as proposed → as settled, at `7169f34` | an id twice | a vessel twice | a report twice | left by each region to the other | a vessel twice, from different labels |
| --- | --- | --- | --- | --- | --- |
| no outage | 0 → 0 | 0 → 0 | 4 → 0 | 1 → 0 | 0 → 0 |
| of 4 to 16 s | 3 → 0 | 47 → 0 | 87 → 0 | 159 → 92 | 2 → **17** |
| of 10 to 25 s | 20 → 0 | 86 → 0 | 171 → 0 | 411 → 71 | 0 → 1 |
| of half the regions | 5 → 0 | 218 → 0 | 287 → 0 | 2,027 → 44 | 0 → 0 |

Those that were still left to each other were mostly no matter of seams, but [honest vessels taken for spoofers](../audit.md#honest-broadcasts-that-were-taken-for-false). The last column was our own doing: where each region had a vessel
from different sites, both restored it. A vessel is no longer restored beside a neighbour's that could be the same.

An independent reviewer made a build whose regions pick owners at random near seams, so that nearly every final is amended, and struck it with faults. Its 2,657 amended finals never had two contents, or a double.
[fault-checking.md](fault-checking.md) has the live runs of the real one.

**The cost** is one more small record a second in each log, and about 4% of `coastpic fuse`'s processor time, half for the proposals and half for comparing them. A final is now as late as the latest of its neighbours'.

## What we got wrong

| first version | what happened | now |
| --- | --- | --- |
| A replica that gave up logged that decision, and tried again and again until it could | Through an outage it would log a stale one, though the neighbour had answered meanwhile (found by reading) | It listens until the moment that it writes |
| Patience ran by the clock | It ran out during a freeze of the majority, and at the thaw four regions settled at once, without each other | Time without a leader does not count |
| A neighbour got 2.5 s at most | At the full coast the strait fell a minute behind after a power cut. Its neighbours gave up on it, 207 finals were settled otherwise than all the proposals called for, and vessels were lost | One that is on its way gets 30 s |
| A vessel was restored only if **all** neighbours had answered | The strait's delay left gaps at its neighbours' other seams | Only those that hear the vessel must |
| One id 600 m apart was left alone | A stray label kept a vessel's id in the next region for 25 s | The track with fewer sources is renamed |
| One id within 600 m was one vessel | After an outage two regions had that id on different vessels, and one of them was withdrawn: 15 track-seconds missing at the full coast | They must also be within their errors of each other. If not, one is renamed |

## What is left

- Two regions that both run, and cannot reach each other, both keep what they proposed. That takes more than three nodes, or a cluster too busy to answer for 30 s.
- A region that gives up on a neighbour cannot restore what it ceded to it. Another replica may have heard that neighbour, found nothing to change, and published.
- A settlement does not change the memory. So the final can have another id than revision 0 had, and a vessel that is restored for a few seconds changes its id without `was`.
- A replica whose memory is corrupt gives wrong proposals until it is outvoted. Its neighbours' replicas could then differ about a final, and would stand down in turn.
