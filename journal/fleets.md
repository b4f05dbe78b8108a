# Fleets: a crowd is no evidence against a site

**Outcome.** The audit no longer moves or melts a fleet, radars that mix its boats no longer outvote one that tells them apart, and neighbouring tracks seldom rest on one boat.
On 24 fresh seeds of `fleet`, 1.22% of the dark boats are missed or doubled, and on 16 harder ones that we tuned on, 1.90%. **The aim of 2% is met on average, and not for every fleet:**
six of the 24 miss it, the worst with 7.0%. A third of the dark boats are `ambiguous`. [The fourth pass](#the-fourth-pass-neighbours-must-not-rest-on-one-boat) has the figures.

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

## The third pass: say what cannot be told

### What the frames show
We suspected that wrong pairings teach a wrong offset. They do not: on six hard seeds every radar's median error is under 3 m. The boats sail through each other, and the radars' own labels are then wrong.
The best radar alone misses or doubles 15.8% on seed 103, 8.0% on 412 and 3.4% on 414. The next largest part, up to 4 points, is a dark boat whose echo we give to a neighbour's broadcast.

A second **reference**, written afresh, is told every true state and who broadcasts. It assigns each radar's tracks by their association probabilities, and takes the best of five ways to choose among the radars, seed by seed.
It gives 12.6% on seed 103 and 8.2% on 412 with the first of those ways. It is evidence and no proven bound, and its script is not in the repository.

| `fleet`, fresh seed | before | now | reference | unflagged boat-seconds | dark boats `ambiguous` |
| --- | --- | --- | --- | --- | --- |
| 601 | 3.02% | 2.90% | 1.41% | 60 → 8 | 28% → 53% |
| 602 | 1.95% | 1.62% | 1.11% | 80 → 1 | 32% → 46% |
| 603 | 0.60% | 0.59% | 0.37% | 18 → 1 | 7% → 22% |
| 604 | 1.01% | 1.01% | 0.53% | 8 → 0 | 13% → 24% |
| 605 | 1.53% | 1.48% | 1.11% | 20 → 0 | 18% → 35% |
| 606 | 4.87% | 4.37% | 2.44% | 167 → 0 | 42% → 71% |
| 607 | 0.36% | 0.37% | 0.21% | 17 → 0 | 6% → 40% |
| 608 | 0.23% | 0.23% | 0.07% | 0 → 0 | 2% → 7% |
| 609 | 6.05% | 5.87% | 3.38% | 56 → 0 | 43% → 74% |
| 610 | 1.45% | 1.42% | 0.58% | 17 → 0 | 16% → 45% |
| 611 | 10.30% | 9.95% | 5.01% | 73 → 0 | 52% → 78% |
| 612 | 0.68% | 0.69% | 0.30% | 23 → 0 | 8% → 16% |
| 613 | 4.52% | 4.10% | 2.02% | 80 → 0 | 40% → 78% |
| 614 | 0.50% | 0.48% | 0.32% | 12 → 0 | 6% → 18% |
| 615 | 1.07% | 1.07% | 0.49% | 27 → 0 | 6% → 21% |
| 616 | 1.33% | 1.32% | 0.67% | 24 → 0 | 16% → 49% |
| **all** | 2.47% | **2.34%** | 1.25% | 682 → **10** | 21% → 42% |

A miss is **unflagged** if it lies outside the `bound_m` of every `ambiguous` track, and a double if two of its tracks lack the flag. Where most tracks have the flag, that is an easy test.
`fleet-large` 601 to 603 give 3.6, 4.1 and 0.6%, with 0, 16 and 9 boat-seconds unflagged. Seed 103 went from 21.1% to 20.7%, and from 0.8% outside their ellipses to 0.5%.
On the tuning seeds, what stayed unflagged was a boat whose group is hidden as unlikely, far from any track, or a radar's track that is over four sigmas off.

### What was kept
| change | by itself |
| --- | --- |
| a track is `ambiguous` while its sharpest echo or its fix fits a neighbour (`crossed.go`) | unflagged doubles fell from 33 a run to under 1. Gates of 12, 16 and 20 flag 36, 43 and 50% of dark boats, and leave 4.8, 3.4 and 2.8 cases a run. We took 20 |
| the neighbours' sharpest radar counts against a group as well as for it (`leftover.go`) | 5.28% to 5.09% on four hard seeds |
| the silence of mixing radars says less against a group that it counts | seed 406: 2.28% to 1.87% |
| a group is counted less if its own sharpest echo is mixed | 25 s of `foreign-dense`: about 3.8% to 3.4%. It trades some doubles for misses |
| a doubtful group whose echo fits no shown vessel is shown, and flagged | unflagged misses fell from 4.1 a run to 1.6, with no more doubles. That trial also flagged the nearest track, which was not kept |
| a shown group that cuts across a mixed fleet has its boats as companions. It had none, and so passed for clear | the first 30 s of seed 103: 1.7% outside to 0.95%, with the fourth row |

The last was first applied to any neighbours. That changed an id at a mooring after an outage, and gave seed 60473 a gross error. Switching off either of two other rules also took that error away, so the test on that seed is fragile.

### What failed
Unless it says otherwise, a figure is the mean of 120 s of seeds 403, 409, 412 and 414.

| idea | result |
| --- | --- |
| **over half of the weight for the clearest site** (a27c8697, reverted in b6b486a9) | 5.18% to 4.57% on eight seeds. But the error rose by 2%, changes of id by 12%, and 1.3% of seed 103 lay outside their ellipses. It changes whose label a track rests on, and places no boat better |
| the same, choosing the sharpest source track by track | 5.71% to 5.28%, but 0.49% to 0.86% on seed 404: neighbours choose different radars |
| a filter of our own for each boat, with soft assignment, and no births or deaths | 1.3 to 2.6 times worse; positions a tenth better on three seeds, and worse on the hard ones |
| remembering how each broadcast has fitted each echo, over 3 to 25 s | no gain, and worse the longer it lasts |
| taking a fix to have held its course | no gain: the fixes are fresh |
| a heavy-tailed cost | 5.28% to 5.13%, and nothing on eight milder seeds |
| less say for a mixed source | 5.28% to 5.17%, but more doubles on `foreign-vague` and at anchorages |
| no exchange of echoes; an easier one | 5.28% to 5.14%; to 5.79% |
| a new regression for what is left over, on 700,000 cases | 3.82% to 4.06% on eight runs, though it fitted better. We think that hiding one group takes the rival from the next |

### Cost
The 16 seeds took 114 core-seconds against 129, and four runs of `strait+hulls` 123 against 118, once each on a busy machine.
Missed or doubled: `strait` 0.29% as before; `strait+hulls` 4.87% against 4.83% on four seeds; `harbour+hulls` 3.20% against 3.16% on nine; `foreign-dense` 3.3% against 3.9%.
`ambiguous` dark boats rose from 5.2% to 5.6% in `strait`, from 21% to 23% in `strait+hulls`, and from 15% to 21% in `harbour+hulls`.

## The fourth pass: neighbours must not rest on one boat

### What is wrong
On ten of seeds 601 to 616, with the six easiest left out, 2.17% of the dark boats were missed. But matched one to one by position, within 80 m, only 0.07% had no track.
Of the missed, 72% had a neighbour within 25 m, half had an echo in a broadcasting neighbour's track, and 9% had one in a hidden group.
So the count is nearly right. The fault is that two tracks take most of their weight from one boat, through different radars. Each track's weights were chosen with no regard to its neighbours'.

These were tried on recorded seconds of those ten seeds, outside the tracker. The scripts are not in the repository.

| what a track rests on | missed or doubled |
| --- | --- |
| as it was | 3.41% |
| the sharpest radar's own tracks, with the broadcasts assigned to them optimally | 3.16%; 3.54% without velocities |
| the same with 16 kinds of memory | 3.15% at best |
| the same, told which of them broadcast | 2.30% |
| our groups, each resting on the sharpest radar | 2.88% |
| the sources least likely to be of one boat, by boosted trees on 42 features, fitted on the other seeds | 2.62% |
| **the same, by the formula in `associate/overlap.go`** | **2.64 to 2.70%** |
| the formula, without knowing that one site's tracks are different boats | 3.36%, against 2.91% with the same settings |
| the formula, with each boat's velocity drawn towards its crowd's | 0.02 gained |

### Each change by itself
| `fleet` 601 to 616 | missed or doubled | error | area | outside the ellipse | changes of id an hour |
| --- | --- | --- | --- | --- | --- |
| as it was | 2.38% | 0.906 | 1.18 | 0.08% | 32 |
| overlaps, with a price of 8 and six rounds | 1.95% | 0.941 | 1.17 | 0.07% | 37 |
| a price of 5 and twelve rounds, and a mixed source's whole covariance no longer widened | 1.93% | 0.909 | 1.16 | 0.08% | 37 |
| **a gate of 14 in place of 20, and the rule on dragging below** | **1.90%** | 0.905 | 1.16 | 0.08% | 37 |

Error and area are the dark boats', over the oracle's. **The boats are placed no better.** What has changed is that each track is made of one boat's echoes more often.
The discount moves the mean with the weights. To move the weights alone would have cost no error, but would only have changed whom the scorer credits, so we did not try it.
The discount has no part in naming; the scorer counts more changes of id because a track now follows one radar's swaps.

**A dragger that was none.** On seed 103, tracks that had slid 300 m through the fleet counted as dragged from their first boats. The sharpest radar then lost its weight,
and boats were shown over 100 m off, some with a sigma of 170 m. We first suspected the audit, which had done nothing. A mixed track is now held to whichever boat bears it out (`seduction.go`).
On 130 s of that seed, this alone took 26.0% to 18.9%. On 70 s it took the error from 1.63 to 1.25, and the area from 2.4 to 1.7. Excusing every track in a crowd gained no more.

### What gained nothing
With overlaps in place, on 110 s of eight hard seeds, from 2.39%:

| change | result |
| --- | --- |
| more loyalty for a broadcast; for a clear echo; for a clear echo beside a broadcast; none | 2.39%; 2.37%; 2.34%; 2.43% |
| full say for the sharpest source; a consensus as sharp as the product; less say for mixed sources | 2.39%; 2.39%; 2.36% |
| no exchange of echoes; reviewing every group every second | 2.39% each |
| a heavy-tailed cost; half or 1.6 times the sliding speed | 2.47%; 2.43% and 2.48% |
| no waywardness | 2.62%, so that rule stays |

From 2.33%, capping the discount or sparing small overlaps gave 2.37 to 2.40%. Doubting that a track of low existence differs from its site's others gave 2.29%, and was not kept, since sites state existence in their own ways.
On four of the hardest seeds, from 11.4%, nothing was gained by letting the sharpest radar's count weigh twice as much, by never taking its track for a guest, or by never setting a crowd's source aside as astray.

### Fresh seeds, run once
| `fleet` 801 to 824 | before | now |
| --- | --- | --- |
| missed or doubled: mean; worst | 1.55%; 8.12% | **1.22%**; 7.05% |
| seeds over 2% | 7 | 6: 2.00, 2.02, 2.21, 2.41, 2.59 and 7.05% |
| ANEES; outside the ellipse | 0.36; 0.06% | 0.36; 0.06% |
| error; area | 0.888; 1.16 | 0.886; 1.14 |
| dark boats `ambiguous` | 33% | 33% |
| unflagged boat-seconds | 62 | 64 |
| changes of id an hour | 21.6 | 24.9 |

Twenty-two seeds are better, and two are worse by 0.03 points or less. **These seeds are easier than 601 to 616, and the earlier tracker met 2% on them too.** The gain is a fifth on both sets.
`fleet-large` 801 reads 3.03%.

| 60 s of seed 801: dark vessels missed or doubled; error | before | now |
| --- | --- | --- |
| `strait` | 0.21%; 0.80 | 0.21%; 0.80 |
| `strait+hulls` | 4.43%; 1.50 | 4.38%; 1.48 |
| `harbour+hulls` | 3.10%; 2.58 | 3.08%; 2.54 |
| `foreign-dense` | 2.01%; 0.88 | 1.67%; 0.85 |
| `fleet-tight` | 0.89%; 0.88 | 0.84%; 0.86 |
| `bay+convoys` | 0.21%; 0.77 | **0.40%**; 0.77 |
| `bay+convoys`, 802 to 809 | 0.14%; 0.79 | 0.15%; 0.79 |

The later build also has other changes to the tracker. The one convoy that is worse was not traced.

### Cost
The 24 fleets took 174 core-seconds against 169, once each on a busy machine. In a profile of `fleet-large`, where every boat is in a crowd, overlaps take a tenth of the step, and in `strait` about a hundredth.
