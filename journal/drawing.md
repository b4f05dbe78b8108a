# Drawing: half the cost, and why not a quarter

**Problem.** Drawing a second's tracks from its strands, in both memories, was a quarter of the core. The target was 0.27 of that cost, with no loss of accuracy. The profile was flat: 18 µs a track, in some hundred small rules.

**Outcome.** About 0.53 of it on `coast`, 0.64 with hulls, and 0.85 on `fleet`, where nearly every vessel is dark or in a crowd. **The target is missed.**

## Each change

`Step.Tracks` was timed on one saved step, 44 s into each scenario, on one core of a very busy Xeon. Cells are the median ns for each source listed. Differences under 7% are noise.

| each adds to the last | `coast` | `coast+hulls` | `fleet` |
| --- | --- | --- | --- |
| before | 1,600 | 1,900 | 1,720 |
| [averaging](averaging.md), with five passes for eleven; no lag for a track that has no inertia; spares for a third of the vessels that broadcast | 1,240 | 1,500 | 1,480 |
| spares despite the faintest signs of a loop or of mixing: 58% of `coast`'s sources are fused | 1,090 | 1,430 | 1,490 |
| vessels in the order of their first strands, and not of their ids | 990 | 1,270 | 1,570 |
| fewer steps where weights stay spread; fetch the next listings and tracks early | 860 | 1,220 | |
| early exits for hulls, taint and shared lag | 860 | 1,230 | |

## Spares

A fix does not pin a vessel: in the strait its radars are nearly as sharp, and each one that is left out costs accuracy. But averaging gains more than that.
These are the error and the area over the oracle's, for vessels that broadcast, fused again offline (seed 5202).

| sources that are fused, of about 11 | `strait` | `fifty` | `foreign-trackers` | `foreign-motion` |
| --- | --- | --- | --- | --- |
| all, under the former budget | 0.805, 1.13 | 0.836, 1.18 | 0.938, 1.19 | 0.883, 1.14 |
| all, averaged | 0.703, 1.14 | 0.755, 1.19 | 0.800, 1.23 | 0.828, 1.23 |
| the four sharpest, by their reports | 0.895, 1.10 | 0.948, 1.14 | 0.988, 1.23 | 0.991, 1.11 |
| a fix and two echoes, by worth over area | 0.816, 1.12 | 0.860, 1.19 | 0.956, 1.30 | 0.890, 1.16 |
| **a fix and three** | 0.764, 1.13 | 0.813, 1.20 | 0.891, 1.29 | 0.850, 1.18 |
| a fix and four | 0.736, 1.14 | 0.789, 1.20 | 0.855, 1.29 | 0.833, 1.19 |

The sharpest are mostly relays' copies of the fix. The choice is made afresh each second from the reports and the sites' traits, so it needs no state, and serves revisions too.

- **Dark vessels keep every source.** Their best six of nine cost 0.02 of the oracle's error in the strait, and 0.07 with foreign trackers. To drop those under a tenth of the best saved one source in nine.
- **Four sightings at first took the median bound from 61 m to 147** on `strait-short`. One receiver that nothing has yet checked is bounded only by its tolerances. Spares are now sighted whenever the bound rests on those:
  for 1% of `coast`'s vessels that have spares, and 16% with hulls.
- `witnesses` now seldom passes 4 for such a vessel. It is still never too high.

## What is left

On `coast`, the fused sources take half the time: estimates 12%, lags 8%, widening 7%, fusion 14%, witnesses 10%. The other half is the same however few are fused:
fetching and sifting strands 16%, listing and choosing 8%, margins 8%, allocation and the collector 6%, rounding and describing 5%.
So with no fusion at all, drawing would only just meet the target. To get there, a picture would have to stop listing every source each second, and vectors would have to do the rest.
Ids that share one block of letters would save 2%, but alerts and titles keep ids, and each would hold its whole block.
