# A sector waits only for its neighbours

**Outcome.** The sender says in its watermark that it is far. Nothing then waits for it, and it writes only when it has news. A lost sector marks its neighbours and theirs, and no others.

## The problem

Every final waited for every other sector, since a site may report a vessel anywhere. So each sector logged up to three parcels a second from each other, and each replica polled for each twice in 40 ms.
One lost sector delayed every final on the coast. If its mail was given up, every picture said `unheard` for 451 s.

## Who decides

| option | why, or why not |
| --- | --- |
| The reader, by the layout and its guests | It knows neither the others' divisions nor their new sites. And the sender must guess the same, or it would write too seldom for a reader that waits |
| The sender, by a box round all that it has reported | One wild position would make all the sectors between into neighbours |
| **The sender, by region** | It keeps the newest second in which it reported anything within reach of each distant region. That is one number a region, and none on most coasts |

A gap in a far sector's watermarks counts as missed mail only if `wrote_ms` says that it had reports for the reader then.
A sector that has just divided is far from nobody, since what was near the whole may be far from the half.

## The taint

With far sectors ignored, a gap still spread along the whole coast: each notice passed on the taints that its sender had read.
Now a notice has its sender's own taint apart. That makes the reader say `unheard`. What comes from further off sets only `missed_ms`, since it can change an id or an audit, and hide no vessel.

## Figures

Four sectors of 200 km in a row, each with one ship beside its next border, for 130 s (`TestNothingWaitsForAFarSectorAndItSeldomWrites`).

| | a neighbour, as every sector was | a far sector |
| --- | --- | --- |
| parcels logged from it | 390 | 25 |
| timeouts when it dies | 1 | 0 |
| a replica's looks for its mail, each second | 50 | 8 |

Of 300 simulated runs of 4 to 6 faults each, on this change and on dividing in place, one broke a row that is enforced. Seed 93027's ellipses held 98.47% of its twelve vessels' positions, where 98.5% is asked.
The same seed gives 98.05 to 98.40% in 41420ded's `score`, with no cluster and no fault. Nine runs broke the row *a final says unheard only after an outage*, which was broken before. 120 more runs, with the planner, broke only that row, in three.

## What it costs

- A report from beyond its site's range, the first in 8 minutes, is not waited for. If it comes after its final, `missed_ms` says so. While the mail is stopped, nothing does.
- A final may lack `mmsi_conflict` with a far sector's ship, and not say so.

## What is left

The lists of MMSIs still go from each sector to every other, every 5 s. So the records still grow as the square, at about a fifteenth of the rate. Nothing was measured on more than four sectors.
