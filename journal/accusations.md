# When a site is called suspect

**Outcome.** No verdict is evidence for itself or for its kin. The price is that a loop which overcounts only a little is seldom called suspect.
On fresh seeds, 0.4% of the sites of honest coasts are ever suspect.
Sixteen seeds of `wrong-relay-mild` have at least 99.5% inside, but their loops are suspect 3% of the time, where it was about half.

## The problem

A fifth of the honest sites of `coast+hulls` were `suspect` within a minute. The audit held a relay to a ratio of disagreement of 0.92, gave it just the inflation that meant `suspect`, and then added 0.15 to its reading and to its kin's.
That limit was fitted to the simulator, whose cautious trackers read 0.75. An exact Kalman filter reads 1.

| mean ratio in position | |
| --- | --- |
| honest sites that were accused, mostly among hulls or in a fleet | 0.75 to 1.35; three at 1.5 to 1.9 |
| members of `wrong-relay-mild`'s loops | 0.8 to 1.1 |
| members of `wrong-relay`'s and `few-loop`'s | 2.3 to 2.6 |

So the ratio cannot tell a mild loop from an honest site.

## What was done

| change | effect |
| --- | --- |
| the stricter limit for relays is gone, and an inflation ends at a ratio of 1.15, in place of 0.95 | a strait of exact filters in honest rings: error 0.879 → 0.836 of the oracle's. `wrong-relay-mild`, seeds 1 and 3: ANEES 0.34, 0.38 → 0.37, 0.44; caught 57% → 1% of the time |
| a site whose own past accuses it gets no margin for chance | seed 30170 of `random`, where a camera in a loop understates, had fallen to 98.3% inside, and passes again |
| unrelated sensors can clear a site of what its slips suggest (`audit/corroboration.go`). It is still widened | with the first row, and `suspect` from an inflation of 5: 34 → 15 of 1,680 honest sites on 90 small coasts |
| `suspect` from an inflation of 3, in place of 2.5 | at 4 or 5, a site that understates by two was suspect only 71% of the time |

## Hulls and bad luck

On 300 honest coasts from seed 100001, 2.0% of the sites were still suspect at some time, and 11 to 14% on busy coasts of hulls. Most had a ratio of 1.2 to 1.5, and an inflation just over 3.
The audit allowed a vessel of unstated length 32 m. So a sharp radar on a longer hull was inflated, and ships that state no size, whose antennas lie aft, gave honest sites clock offsets of up to 2.6 s, which were then "corrected".

| further allowance, once there are signs of hulls | sites accused on 19 of the worst coasts | area without the extent |
| --- | --- | --- |
| a hull of 80 m, and an antenna on one of 100 m | 4.8% | 2.69 |
| what fusion adds for a misplaced antenna, and for being a ship's end | 5.7% | 3.06 |
| **that, and a hull of 60 m** | 3.8% | 2.65 |

Two changes went to the verdict alone. A mild inflation must last 12 s, counted from when it reaches 3; any precaution used to start the count. And a filter's corrections accuse it only while 50 or more show the factor: eight unlucky ones had kept a camera suspect for a minute.
Together the three gave 0.42% on those 300 coasts (with 30 corrections in place of 50), and 0.39% on 500 fresh ones.

That left 2 of 240 in 62 s of `coast+hulls`, both cameras with an inflation of 3.2. So among hulls it now takes 4.5, unless the site's own past speaks against it too.

On faulty coasts 2% of the sites without a fault of their own are still accused. Most are relays that pass a wrong site's tracks on, so what is said of their reports is true.

## The strait's error with honest relays

The simulator did not show it, so we wrote a second generator: 250 vessels, eight radars with exact polar Kalman filters, and two rings that intersect at a half. This is the dark vessels' error over the oracle's, on one seed.

| rings | bd2a8d3 | c3c00e42 | with one check off |
| --- | --- | --- | --- |
| none | 0.66 | 0.66 | |
| vessels that use all the filters' process noise | 0.91 | 1.95 | the lag of smooth tracks: 1.04 |
| the same, and each filter goes on from what it sent | 1.03 | 1.09 | the test of a Kalman filter's corrections: 1.03 |

Our guess had been inflation, and no source was inflated there. The checks of a site's own past took honest relays for lagging loops, and so moved the weight to vaguer radars.
Sparing the sites that other sensors bear out mended most of it, but needs witnesses. Telling the two by their corrections needs none, and was kept.
On five fresh recordings the mean error is now 0.873, where bd2a8d3 has 0.872 and c3c00e42 1.054.

## Rules that earned nothing

Each was switched off on 36 small faulty coasts and 13 runs of named loops, faults and attacks. With all on, ANEES is 0.269, 0.16% are outside, the area is 6.99 times the oracle's, and one coast misses.

| switched off | area | other changes | |
| --- | --- | --- | --- |
| pairing a lost track with the nearest vessel | 6.99 | none | deleted |
| a relay adopts a misaligned radar's offsets on a few twins | 6.98 | none | deleted |
| a site that was compared with widened ones is no sharper than it claims | 6.95 | none | deleted |
| the floor that outlasts an inflation | 6.98 | none | kept: it is for a steady fault that comes back, which has its own test |
| the search for a displacement of many tracks | 6.99 | none | kept: without it, a radar that is turned by 1° and is 3 s late doubles every vessel in its test |

Twelve more were later switched off together, in the tests of the tracker and of the scorer. Four were needed there: the taint of copies, the jumpy track, a doubt's pair, and blends of a hung track.
Seven of the rest were then switched off together on 250 faulty coasts and 21 runs of named loops, faults and an attack. Inside went from 96.75% to 96.74%, and the area from 16.9 to 16.8; the same one coast missed the bound.
Four were deleted: the way to a mixed site's fix, the way to the heaviest bearing, the smaller slip of a cautious filter, and the exemption of a filter that follows its echoes too well.
The anchor of clocks, the look at relays in every second, and the longer probation stay, though these runs did not need them: each guards against a slow or sudden fault that the runs have few of.

The jolt, the pooled clock, carried doubts, the floor on claims and the exchange of echoes were not tried.
