# Rest: cost follows news

**Outcome.** The tracker's rules run only on vessels that are unsettled, stirred or due for review. On a coast of boats, about a third are awake in a step.
On `strait-300` the core took 8,755 ns and 2,293 bytes of garbage a report, and 14,300 ns and 3,247 bytes with `--restless` (one pair of runs, on a busy machine).
**Ships with hulls gain nothing:** 91 to 97% of `fifty+hulls` and `fleet` stay awake. [A review](rest-review.md) by somebody else found five faults.

Histories no longer stand still, and sites are no longer sampled: see [T-1008](bugs/T-1008-T-1009-rest-hid-copies-and-slips.md).

## The problem

The core took about 14,000 ns a report, and most of that said again what it had said a second before.
A prototype passed settled vessels over, but only on large coasts, where no test looks. Forced on at every size, it failed 64 tests.

## The design

- A strand has a small **head**, which each report updates, and a **history**, which the two memories and all their steps share until the rules change it.
- Each vessel has an **outline**: what is needed to find its neighbours and to hold its tracks to it.
- The **glance** holds every strand against a quick consensus of its vessel's, in every step. One that does not fit stirs its vessel.
- The rules run unchanged on an **excerpt**: the awake vessels, and their neighbours as passive ones. With rest off, the digest was that of the tracker before.
- The final memory reviews all vessels each 16 s, since the audit needs a fair sample. The live one goes by tiles, so that its seconds cost alike.
- A vessel with few feeds that a radar sees, or should see, takes a turn each 3 or 4 s.
- Nothing rests unless a third of the vessels are settled, since the excerpt then costs more than it saves. That is a share, so small scenes rest too.

## What failed on the way

| try | what happened | then |
| --- | --- | --- |
| separate passes over all strands, to glance and to renumber | each cost about 100 ns a report | they are done inside the stitch |
| closing the vessels' list after each step | every strand had to be renumbered | vessels keep their places, with vacancies, and the list is closed up rarely |
| giving a vacancy to a new vessel | the order changed, and a ring's test failed | new vessels go at the end |
| the first reasons to wake | four pinned tests failed: on shadows, a parting hull and drift | each got its reason |
| stirring on any change of particulars or MMSI | 55% of `fifty` was awake, since sites leave those out of some reports | with that mended, and fewer neighbours in the excerpt, 36% |
| sampling every site's pools only at reviews | 32 figures of the scoreboard failed. Mild loops were hidden (ANEES 0.38 to 0.44), and spoofers left 9 gross errors | only a calm site that neither blends nor may loop is sampled |
| resting ships that radars see, among hulls | a bay raised 5 needless alerts, where 4 are allowed. Echoes wander along a hull, and the rules average them each second | those do not rest |

## The whole system

`bench --scenario coast --seed 9527 --seconds 108 --warm-up 60 --cores-per-node 4 --score`, on an idle EPYC, three times each and in turn.
The second column has rest, [recorders](recorder.md), [the transport](transport.md), [scans in columns](speed-scans.md), [spares](drawing.md) and [the cheaper history](history-budget.md). Their own pages have each one's gain.

| | 4f62cb78 | 7def9814 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| cores, all three nodes | 8.68; 8.81; 8.25 | 3.84; 3.92; 4.66 | 0.45 | 0.30, missed |
| cores, the busiest | 2.96; 3.01; 2.84 | 1.81; 1.86; 2.31 | 0.63 | 0.36, missed |
| the most memory, MiB | 3,570; 3,524; 3,685 | 1,877; 1,903; 2,031 | 0.53 | 0.40, missed |
| the picture's p99, ms | 1,032; 962; 753 | 339; 342; 377 | 0.36 | 0.40, met |
| a dark vessel's error in the strait, over the oracle's | 0.765; 0.765; 0.767 | 0.731; 0.733; 0.735 | 0.032 less | 0.04 less, missed |

No run missed a picture or refused a timely report. The new ones had an ANEES of 0.34, with 99.98% inside, and missed 0.05 to 0.06% of the vessels, as the old did. The recorder took 0.38 to 0.43 core and 347 to 383 MiB.

An earlier comparison, of ed633e35 on seed 8412, gave ratios of 0.50, 0.73, 0.55, and 0.55 to 0.6 for the p99 (397, 380 and 389 ms). One of its three runs of 4f62cb78 missed 44% of the pictures, while the host was short of processors.
The other two had a p99 of 710 and 633 ms. So that ratio follows the old program's luck, and only the new one's 340 to 400 ms is firm.

On a node that computes, the collector and the allocator take about 20% of the time, the rules 20%, the stitch 14%, drawing 14%, and Parquet 11%.

## The scoreboard

At 7def9814, 122 of its 363 figures are better, 87 are worse within their limits, and **7 fail.** The baseline is not renewed.
- `fleet` 103: a wrong MMSI, live and final. `wrong-relay-mild`: outside the ellipse, in finals (0.156 to 0.189%) and revisions. Those four came with [averaging](averaging.md).
- `patchy-spoofers` 604: flags in finals.
- `small+attacked`: missed, 1.96 to 2.11%; doubled, 3.25 to 3.68%.

Each has since been traced, by running the same reports with one part of rest or averaging switched off. Each row is that change's own gain.

| figures | cause | remedy | before; after (baseline) |
| --- | --- | --- | --- |
| `wrong-relay-mild` | averaging, in turns, where all sources trail alike | [cover that error](averaging.md#covering-one-common-error) | 0.189; 0.161% (0.156) |
| `fleet` | radar tracks that slide between boats outvoted a sound fix, so its name was drawn on a neighbour's echoes. To spread those echoes' weights was worse | a fix's misfit is divided by 1 + their mixing | 8 and 5 vessel-seconds; none (7 and 4) |
| `patchy-spoofers` | a field of view got one look each 16 s, and not each 3, so radars learned their blind spots five times slower | a review's look weighs as the turns that it stands for | 0.363; 0.319% (0.293) |
| `small+attacked` | a pulled track's slip stood still while its vessel rested, and it left as a second vessel | a strand that slides, or lies two sigmas off, keeps its history | missed 2.11; 1.95%. Doubled 3.68; 3.38% |

The last is noticed only when the rules see the vessel. A vague track that is first pulled during a rest still has a third of its slip after 20 s. Row 5 is its only test.
Two later savings failed the same pools. To rest a broadcast with no echo from 15 s raised needless flags on `patchy-spoofers` by 55%, and was undone.
To sample blending sites from 192 tracks left 0.197% of `wrong-relay-mild`'s finals outside. From 384 it is 0.113%, with the final shares of the way.
With all of these, at 3c4bda8d, **the whole scoreboard passes** against the same baseline.

## After an outage

`make/outages` takes all three nodes away for 35 s, and then two. Pictures must be on time 60 s after that. One run each, on an otherwise idle machine. **All three fail.**

| nodes | cores each | pictures late for | acknowledgements late for | the largest node |
| --- | --- | --- | --- | --- |
| 4f62cb78 | 4 | all the 100 s that were watched | 16 s | 4,212 MiB |
| 7def9814 | 4 | 17 s throughout, and in bursts until 83 s | 5 s | 3,745 MiB |
| 7def9814 | 2 | all the 100 s, and from 9 s before the first outage | 46 s | 4,241 MiB |

On two cores, two replicas each began again at a bookmark four times, about 11 s apart, since they were far behind another. One's log shows that it replayed from the first outage each time, so that work is wasted. On four cores none did so. [That has been mended](present-first.md#short-of-cores).

## Not done

- Rest among hulls. [It was tried](rounds.md#hulls), and saved nothing.
- A vessel with no news is still drawn each second, and saved: see [sleep](sleep.md).
- State in flat arrays without pointers.
- The full coast between two centres on a quiet machine.
