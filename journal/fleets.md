# Fleets: a crowd is no evidence against a site

**Outcome.** The audit no longer moves or melts a fleet, and radars that mix its boats no longer outvote one that tells them apart. On 16 fresh seeds of `fleet`, 2.5% of the dark boats
are missed or doubled, where 4.3% were. **The aim of 2% on every seed is not met:** seven seeds miss it, the worst with 13%. On three of those, so does an assignment that is told the truth.
[The second pass](#the-second-pass-trackers-that-mix-boats) has the figures.

## The problem

Two honest radars with exact Kalman filters watched 200 dark boats on one course, 65 m apart. In 24 draws at c3c00e42, 20 fleets were shown 500 to 600 m off, and three melted into a few tracks.

1. On one course, range and bearing can cancel a clock. The clock was fitted to the noise of the speeds, which goes with that of the positions.
2. Each radar was refitted to the other's corrected tracks, so the two walked off together.
3. In a crowd any offset fits some neighbour, so neighbours passed for a misaligned radar's ghosts.
4. The widened gates merged neighbours, and the merges taught association that the radars double their tracks.

## What was kept

| rule | where |
| --- | --- |
| a shifted site needs a witness that is shifted less; the two sides' speeds are mixed so that the false clock cancels | `audit/register.go` |
| a track with over six possible twins has no vote on ghosts | `audit/twins.go` |
| a source that is widened until it fits over ten of its own site's tracks is associated without that widening. That covers inflation, ghosts and slip floors | `room.go` |
| among six groups under way within 120 m, a witness counts as three times vaguer | `audit/sample.go` |
| there, a source changes group for a saving of 1, in place of up to 7. Since replaced by mixing | `associate/reassign.go` |
| such a group gives no sign of a hull, and is seldom a piece of one. On `fleet-large`, missed boats fell from 1.64% to 0.70%, and those taken for parts from 0.95% to none | `hulls.go` |

With the first three, 40 fresh draws all had 200 tracks, with their middle within 1 m.

The simulator's radars track from plots, and in a fleet their tracks take each other's echoes. They then read 1.4 in position and 2.3 in speed, and one was inflated 34 times.
The fourth rule took the honest sites accused on two runs of `fleet-tight` from one to none, and their missed vessels from 12.9% to 12.2%.

## What was tried for the boats that are still missed

Revision 0, as shares of all vessels. The error is over the oracle's.

| `fleet`, seeds 1 to 3 | missed | doubled | error |
| --- | --- | --- | --- |
| before the fifth rule | 1.36% | 1.59% | 0.97 |
| split at even odds | 1.33% | 1.62% | 0.98 |
| clusters five times as large | 1.41% | 1.56% | 0.97 |
| more loyalty to a group: up to 11 | 1.50% | 1.73% | 1.00 |
| **a loyalty of 1** | **0.99%** | **1.09%** | **0.92** |
| none | 1.00% | 1.06% | 0.92 |

A loyalty of 1 everywhere failed: with three vague sites and no fleet, ids changed 5 times a vessel-hour, where the limit is 2. So did choosing by the cluster's size. Only the neighbours' distance tells the two cases apart.

| `fleet-tight` seed 3 and `fleet-tight+makes` seed 1 | missed | doubled | outside the ellipse |
| --- | --- | --- | --- |
| as kept | 12.2% | 5.8% | 0.4% |
| two groups are e³ times likelier to be two vessels | 10.8% | 7.2% | 0.6% |
| the rate of doubling is never learned | 11.2% | 6.6% | 0.5% |
| a second label in a group costs 6 more | 10.6% | 7.1% | 0.4% |
| clusters eight times as large | 16.2% | 4.7% | 0.5% |
| no group is hidden as left over | 8.4% | 13.1% | 1.7% |

Each only trades misses for doubles. We had expected the bound on a cluster to be the cause, and it is not. About half of these misses are groups that are hidden as left over, and of such groups
three in five are a double. In the cases that we read, the radars' own tracks were 50 to 100 m off, among boats 55 to 80 m apart.
Not tried: choosing how many tracks a crowd gets from the number that each radar holds there.

## The second pass: trackers that mix boats

All figures are of revision 0, and are dark boats missed or doubled unless they say otherwise.

### Why one seed is fifty times worse than another
It is not offsets: no site was shifted or inflated on the seeds that we traced. It is how far the radars stand from the fleet. On seed 8 the far radar's tracks changed boat 69 times a scan.
It had no track for 45 boats of 400, and 66 second tracks. Its positions were honest, but a tenth of its velocities had a NEES over 19 a degree: its tracks slide through the fleet.
We gave them a third of the weight. Three more faults made that worse.

- **A cluster held 48 groups,** so a fleet was cut up at random. The first pass cleared this wrongly: a source was compared with only the first 24 groups in a wide gate, which spoiled larger clusters.
- **The rate of doubling was evidence for itself.** Two vague radars outvoted a sharp one, its two labels were merged, and that taught that it doubles. Seed 112 lost 45 tracks in 100 s, even with mixing.
- **A loyalty of 1 in every fleet** harmed trackers that never change boat.

### What can be known
The scorer gives a track to the boat whose echoes fed most of its weight. If a radar has two tracks on one boat's echoes and none on its neighbour's, that counts twice against us, wherever they lie.
For a **reference**, we assigned each radar's tracks optimally to the true states, every tenth second, and scored the best radar's label or the radars' vote, whichever did better.
It is no proven bound, but it is told what no fusion knows. A memory of earlier seconds made it worse: 1.05% on seed 1 with none, 1.25% with 5 s, and 2.28% with 20 s.
**By position** is GOSPA's missed and false tracks at 100 m, over all vessels. That mostly checks the count, since boats are closer than 100 m.

| `fleet`, fresh seed | before | now | reference | by position |
| --- | --- | --- | --- | --- |
| 401 | 0.20% | 0.14% | 0.00% | 0.41% |
| 402 | 0.01% | 0.01% | 0.00% | 0.02% |
| 403 | 5.85% | 4.90% | 2.69% | 0.70% |
| 404 | 0.38% | 0.53% | 0.24% | 0.07% |
| 405 | 1.77% | 1.55% | 0.76% | 0.21% |
| 406 | 2.32% | 2.16% | 0.58% | 1.21% |
| 407 | 0.02% | 0.04% | 0.00% | 0.04% |
| 408 | 0.29% | 0.20% | 0.00% | 0.03% |
| 409 | 8.92% | 2.23% | 1.16% | 1.01% |
| 410 | 1.40% | 1.09% | 0.82% | 0.14% |
| 411 | 0.82% | 0.66% | 0.38% | 0.04% |
| 412 | 28.02% | 13.20% | 5.88% | 2.60% |
| 413 | 3.92% | 2.26% | 0.99% | 0.80% |
| 414 | 8.52% | 6.28% | 3.49% | 0.67% |
| 415 | 1.59% | 1.12% | 0.22% | 0.39% |
| 416 | 4.76% | 2.97% | 1.75% | 0.44% |
| **mean** | 4.30% | **2.46%** | 1.19% | 0.55% |

| other fresh seeds | before | now | reference |
| --- | --- | --- | --- |
| `fleet-tight` 401 to 408: mean; worst | 2.8%; 7.3% | 1.4%; 3.9% | not run |
| `fleet-large` 301 to 304 | not run | 0.3, 1.0, 4.9 and 7.0% | 0.1, 0.7, 2.6 and 3.7% |

On those seeds of `fleet` and `fleet-large`, ANEES is 0.27 to 0.51, at least 99.7% are inside their ellipses, and no site is accused. The hardest seed that we know is 103, where all three radars slide:
about 22%, against a reference of 10%. There 1.3% lay outside their ellipses, when last measured part of the way through.

### Each change by itself
The mean of `fleet` 1, 3 and 8 and `fleet-tight` 3. A source's **rivals** are the neighbours that its ellipse holds.

| | |
| --- | --- |
| as it was | 7.98% |
| **widen the velocity of a source with rivals, in association** | 6.82% |
| **widen it beside a clearer source, in fusion** | 6.70% |
| **lower its worth there** | 6.81% |
| let the sharpest source have its full say (**kept beside mixed ones**) | 7.08% |
| review every group every second | 8.17% |
| that, and **solve the fleet as one cluster** | 7.50% |
| widen its whole covariance in association | 8.76% |
| the five that are in bold, together | 4.99% |

| on top of those five | |
| --- | --- |
| **less say in the consensus** | 4.20% |
| **less of a vote for one vessel** | 4.36% |
| **the vaguest site goes first, though a few sources are new** | 4.44% |
| a consensus as sharp as the product | 4.40%, but only 0.08 gained beside the three above |
| expect such a source's site to double | 5.72% in the vote, 5.51% in the assignment |
| a filtered prior of each vessel. We had expected most from this | 5.11%, with a fifth fewer changes of id |

The prior is in the commit "Try a filtered prior of each vessel in association". Later, not hiding a group that the clearest site tells from its neighbour took 3.41% to 3.18%.
On seed 112, learning no doubling in a crowd took 17.1% to 12.8%. On four hard seeds, counting a track that cuts across its crowd as more mixed took the error from 1.10 to 1.04 of the oracle's.

### What had to be narrowed
- **Rivals alone are not mixing.** With textbook errors or exact Kalman filters, tracks never change boat. On eight such fleets, discounting every source with rivals gave 1.56% and 4% more error, against 1.53% before.
  So a site must first be seen to slide: 1 to 16% of a sliding radar's crowded tracks have wild velocities, and under 0.1% of those sites'. That gave 1.09%, and a quarter of the changes of id.
  How often sources change group did not tell the two kinds apart.
- **A track that is left over is no sign of sliding** unless its velocity is wild too. A relay's doubles set it off in a marina.
- **Two neighbours are no crowd.** The pieces of hulls set it off, and misses among hulls rose from 0.97% to 1.06%.
- **A fixed prior for two boats in a crowd** kept a loop's doubles apart: 25% on one random coast, against 18% when the site's own odds are scaled (`againstDouble`).
- **Moored crowds** are already presumed to be two, and a harbour is where a site's doubling must be learned. Treating them as fleets doubled 0.45% of an anchorage in place of 0.04%, and raised the Solent's late changes of id.

Seed 60473 then had a gross error: two starved tracks of different feeds, listed as a ship's part, vouched for each other. We guessed that they had only just met, and they had not. A part now gets no such credit (`chanceLost`).

### Cost
30 s of `coast` took 61 and 59 core-seconds, against 65 and 64 before, on a busy machine. In the profile, measuring the crowding adds about 2%.
**`foreign-dense` is worse:** on 80 s of seed 1, doubles rose from 1.1% to 1.9%, while changes of id fell from 17 to 9 an hour. Most of that came with the rules for second labels in a crowd. It is not traced.

### Rules switched off in turn
The mean of 60 s of `attack-all`, `patchy`, `harbour+hulls`, `small+real` (two seeds), `small+labels`, `loop-bearing` and `fleet-tight`. With every rule it is 3.01%. None was deleted.

| without | | why it stays |
| --- | --- | --- |
| a lone track's loyalty | 3.20% | |
| the exchange of echoes; the sharpest site placing new sources | 3.18% each | |
| full say beside mixed sources | 3.10% | |
| less loyalty at moorings | 3.04% | five tests fail |
| keeping vague fixes apart; following a broadcast; the guard on reviving | 3.02 to 3.04% | they are for names and outages, which this hardly measures |
| identical tracks being one; an unsure source staying in a split | 3.01%; 3.00% | a test fails for each |
| close ties first; `keepRoom`; the audit's allowance in a fleet | no change | they are for huge clusters, inflated fleets and hard seeds, which this set lacks. The last may now be needless |
| the prior for one vessel under way | 2.91% | doubles of all vessels rise by an eighth |
