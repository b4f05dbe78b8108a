# A review of rest and of averaging

By somebody who wrote neither. Most checks run the same reports with rest and with `Restless`.

## Fixed
| fault | with rest | without | now |
| --- | --- | --- | --- |
| A receiver is ignored. Its strands are gone, so none stirs, and its vessels are not flagged `dark` | up to 16 s | 1 s | `wakeForIgnored` |
| A fix stops giving a heading, and the track keeps the old one | 8 s, and until its review | 1 s | the freshest fix decides |
| An alignment lapses after 10 s, and reviews come each 16 s. `bound_m` went from 40 to 190 m and back. Its mean on `bay` 11 | 83 m | 46 m | 46 m |

A site's alignment now does not lapse between reviews while one of its strands rests on a well seen vessel, since each glance holds that against several feeds.
Row 2 of the scoreboard passes with that. The price: if an offset's only witnesses go just after a review, and other well seen vessels stay, it lapses after up to 16 s, and not 10.

## Left by the review
Both were mended afterwards: the first by a gain that follows the step's length, whose effect on these 108 lies was not measured again, and the second by [going less far](averaging.md#how-far-to-go).

**A broadcast that creeps away is `disputed` later.** Over 108 lies at 0.6 to 2.2 m/s, beside 2 to 4 radars, it came about 2 s later on average, and at worst 26 s (98 for 72).
The likely cause is that `followOffsets` has a gain for each step, and a resting vessel has few steps. A gain by `stepS` was not tried.

**Averaging can be overconfident, where the budget could not.** It takes vague sources whose errors go with a sharp one's, and are larger.
The mean then moves away from the truth, and δδ′ does not pay for it. Each cell is the ANEES, and the share outside the 99% ellipse.

| `Fuse` alone: sigmas | correlation 0 | 0.5 | 0.75 | 1 |
| --- | --- | --- | --- | --- |
| 1, 1.5 | 0.62, 0.09% | 0.90, 0.61% | 1.05, 1.11% | 1.19, 1.67% |
| 1, 2, 2, 2 | 0.50, 0.01% | 1.01, 0.94% | 1.18, 1.20% | 1.28, 0.18% |

`TestAveragingAddsAtMostOneToTheSquaredDistanceUnderPerfectCorrelation` passes because its ellipses point every way, which leaves the intersection slack.
It is weaker than the test that it replaced, which asked for a bound. The other replaced tests of `fuse` follow the new rule, and the merge's is as strict.

The whole tracker widens sites that are plainly alike, so perfect correlation gave at most 0.77. The gap is just below what it notices.
Here 40 dark boats are seen by exact Kalman filters, one with echoes of 20 m and five of 50 m, whose noise is correlated 0.8 or 0.9. Three seeds of each:

| rule | ANEES | outside | area over the oracle's, `strait-short` 11 to 13 |
| --- | --- | --- | --- |
| the budget | 0.81 to 0.87 | 0.45 to 0.77% | |
| δδ′, 0.8 of the way | 0.95 to 1.05 | 0.86 to 1.24% | 1.14 to 1.16 |
| δδ′, 0.7 of the way | 0.91 to 1.01 | 0.85 to 1.21% | |
| 2δδ′, 0.8 of the way | 0.90 to 0.99 | 0.56 to 0.81% | 1.20 to 1.23, where 1.2 is allowed |

The floor holds by construction, and no sample was outside its `bound_m`. No multiple of δδ′ alone is a bound under every correlation.

## Tried, and nothing found
- **A probe in every step that may rest.** It checked that the earlier memory's bytes were unchanged, that a loaded copy gave the same bytes and tracks, that ids were unique,
  that vacant places and only those had no strands, and that namesakes were flagged. It ran on over 131,072 steps of the package's tests, which a time limit cut short, and on `harbour-drill`, `seams`, `few+hulls` and `small+attacked`.
- **Single events, at three phases of the review:** a call, a beacon, a change of MMSI, a transponder switched on, stale and frozen fixes, radars that lose a vessel, a fading track,
  a site that drifts, shifts, understates or is removed. None came over 5 s later, and no call or beacon came later at all.
- **Sixteen random coasts** of 0 to 5 radars, with sinkings, turns, tenders, lies, merges, splits, and an export and import. There was no panic. The only other differences of over 2 s were
  in `witnesses` (from 2% fewer to 6% more), in which of two merged vessels had the weight, and in the first 3 s of two tenders.

`bay` 11 gives the same pictures on 1 worker and on 5. Not tried: divisions and borders, beyond `seams` and the package's tests.
