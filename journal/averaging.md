# Averaging: a better mean for the same area

**Outcome.** A track's mean goes most of the way from the least-area intersection to the one in which each source counts by its worth.
Its covariance is the first one's, plus δδ′ for that way δ. [As it stands](#how-far-to-go), a dark vessel's error on `strait-short` went from 0.825 of the oracle's to 0.804, and its area from 1.20 to 1.14.
The target was a gain of 0.04. At 0.8 of the way it was met, but that was overconfident on some honest sites.
On eight whole straits it was 0.020, and [a correction from the track's past](#eight-fresh-seeds-and-the-correction-after-all) makes up the rest.

Every track now has the cover of one common error: see [K-1002](bugs/K-1002-averaging-was-overconfident.md).

## The problem

[The budget](superseded/budget.md) stated Σ KᵢPᵢKᵢ′/wᵢ, which bounds the error of any gains under any correlation. That makes a vague source's gain dear, so most got next to none.
Dark vessels in the strait stayed at 0.78 to 0.79 of the oracle's error, and the search took eleven passes over the sources.

**What is given up,** but for the tracks that have [the cover](#covering-one-common-error). C + δδ′ is no bound on the mean square error under perfect correlation. It is above the floor, and in every sample the truth's squared distance is at most 1 more
than in the intersection. On random sources that all share one error, the ANEES stays under 1 and 99% stay inside (`fuse_test.go`).
At 0.8 of the way, on round sources of unequal size, it reaches 1.28, and 1.05 through the whole tracker: see [rest-review.md](rest-review.md).

## The options

Revision 0's estimates were written out with the truth, and fused again offline. One seed (5202) of each scenario; each cell is the error and the area over the oracle's.

| | `strait`, dark | broadcasting | `foreign-trackers`, dark | `foreign-motion`, dark | `lively-late`, broadcasting |
| --- | --- | --- | --- | --- | --- |
| the budget | 0.785, 1.17 | 0.805, 1.13 | 0.915, 1.54 | 0.887, 1.19 | 1.04, 2.85 |
| least area alone | 0.975, 1.02 | 0.971, 1.02 | 1.160, 1.37 | 0.972, 1.03 | 1.01, 2.62 |
| all the way to the average | 0.685, 1.24 | 0.662, 1.28 | 0.806, 1.61 | 0.922, 1.27 | 1.40, 3.20 |
| **0.8 of the way** (dark) | 0.698, 1.18 | 0.669, 1.21 | 0.822, 1.55 | 0.900, 1.20 | 1.31, 3.05 |
| **0.6 of the way** (broadcasting) | 0.732, 1.13 | 0.703, 1.14 | 0.866, 1.50 | 0.892, 1.14 | 1.22, 2.92 |
| all the way, shortened where δ is over a sigma | 0.713, 1.17 | 0.690, 1.18 | 0.837, 1.55 | 0.895, 1.18 | 1.28, 2.99 |
| gains by the square of worth | 0.698, 1.28 | 0.748, 1.39 | 0.845, 1.60 | 0.926, 1.28 | 1.54, 3.39 |
| no gain for known copies | 0.769, 1.31 | 0.726, 1.35 | 0.899, 1.61 | 0.937, 1.30 | 1.39, 3.17 |

The error is flat near the average, and the area grows with δ², so the last fifth of the way is not worth its price. Averaging loses where all trackers trail a lively vessel, since the vaguest trail most.

## What went wrong

- **Least-area weights let one source say which vessel a track is of.** In a crowd that source may be a neighbour's. With them everywhere, 17 figures of the scoreboard failed: `fleet` missed 6 to 9% more, and dark hulls 13%.
  So an ambiguous dark track keeps the search's first weights, and does not average. Other ambiguous tracks, and dark ones among hulls, take two short steps.
  To spread every track's weights among hulls cost 36% more area on `small+hulls`.
- **A loop's luckiest member took the weight,** and ring 91 had 247 outside its ellipses, where 228 are allowed. A dark track whose sources may all be in a loop now keeps the first weights, and averages fully: 225, as before.
  To do so whenever *any* source may be in a loop cost 11 to 36% more area on `small+hulls`.
- **Three steps that ended on a cube** gave 1.02 times the least area on real sources, and 14 times on one in fifty random ones: thin ellipses that cross throw the weight to and fro. Long steps are now limited, and the last is short.
- A search on the 2x2 blocks of position alone cost 3 to 11% more area for vessels that broadcast.

## Checks

Revision 0 on the whole `strait`, with [spares](drawing.md). Each cell is the error and the area over the oracle's. Eight seeds were planned, and four were run.

| seed | dark, 4f62cb78 | dark, now | all vessels, 4f62cb78 | all, now |
| --- | --- | --- | --- | --- |
| 6301 | 0.854, 1.23 | 0.815, 1.19 | 0.845, 1.18 | 0.847, 1.23 |
| 6302 | 0.739, 1.20 | 0.692, 1.19 | 0.792, 1.16 | 0.732, 1.16 |
| 6303 | 0.819, 1.28 | 0.787, 1.23 | 0.823, 1.18 | 0.815, 1.20 |
| 6304 | 0.801, 1.19 | 0.726, 1.20 | 0.805, 1.17 | 0.768, 1.17 |

The gain is about half that on the seed that was studied. On two seeds the area of all vessels now just passes its limit of 1.2.
`small+hulls` (seed 5203) went from 1.82, 6.52 to 1.79, 6.43. On the real radar, `autoferry`, the error went from 8.15 m to 8.23, with the same sigma. No setting that was tried gave that back.
On seed 5203, all vessels of `foreign-trackers` went from 0.90, 1.22 to 0.83, 1.32, and those of `foreign-motion` from 0.90, 1.20 to 0.89, 1.24 (its dark error from 0.88 to 0.90).
**`lively-late` is worse:** from 1.06, 2.56 to 1.17, 2.60, with 99.09% inside for 99.24%.

Of the scoreboard's 363 figures, 125 are better, 61 worse within their limits, and **4 fail**:
- `fleet` 103 has a wrong MMSI in 8 vessel-seconds of 78,000 for 7, and its finals in 5 for 4.
- `wrong-relay-mild` has 0.17% of its finals outside their ellipses for 0.16%, and 0.16% of revisions for 0.14%. Those two held while any source in a loop spread the weights, which cost too much area among hulls. Two short steps did not mend them.

## How far to go

The checks above are of 0.8 of the way for dark vessels, and 0.6 for those that broadcast. That passed the limit of area in two tests, at 1.215 and 1.223, and [the review](rest-review.md) found it overconfident where vague sites share a sharp one's noise.

| a dark vessel's share of the way, and its margin | error, `strait-short` 21 to 23 | |
| --- | --- | --- |
| the budget | 0.825 | area 1.20 |
| 0.5, and 2δδ′ | 0.824 | no gain |
| 0.7, and 2δδ′ | | over the limits of area |
| **0.7 and δδ′ from 3.4 feeds; 0.35 and 2δδ′ with fewer** | 0.804 | area 1.14 |

Sites that share their noise count as few feeds. On the review's case the ANEES is now 0.88 to 0.97, with 0.87% outside in all, and 0.69 to 1.08% in single runs (`shared_noise_test.go`). Vessels that broadcast go half the way.

## Covering one common error

C + δδ′ failed the budget's test: when all sources have one error, each through its own covariance, the stated covariance must exceed the true one in every direction.
That true covariance T is cheap to work out: one triangular root for each source, and eight products. So the covariance can be widened until it covers both T and C + δδ′.
With that, the old test is back as it was. It also runs on ellipses of one shape, where the intersection has no slack and no correlation is worse. The second δδ′ for few feeds is gone.

| how T is covered, on every track | area, `strait-short` 21 | `wrong-relay-mild`, finals outside (0.164% allowed) |
| --- | --- | --- |
| not at all | 1.116 | 0.189% |
| its excess over C, added to C + δδ′; position only | 1.169 | 0.143% |
| the same, with no δδ′ | 1.110 | 0.179% |
| its excess over C + δδ′; position only | 1.157 | 0.157% |
| in four dimensions, by (M + sS)S⁻¹(M + sS)/4s, with M = T − S | 1.192 | 0.138% |
| **position first, and the speed makes up the rest** | 1.161 | 0.151% |

**On every track it costs too much.** Ten tests passed their limits of area. To average less where T is large gives the accuracy away, which is the budget again.

| which tracks | `bay` 1, dark: area; error | `echo` 1: area (limit 1.2) | `wrong-relay-mild` |
| --- | --- | --- | --- |
| none | 1.146; 0.787 | 1.199 | 0.189% |
| all | 1.326; 0.787 | 1.311 | 0.151% |
| all, averaging only as far as T adds 6% of area | 1.121; 0.856 | 1.188 | not run |
| those with few feeds, or a source that may loop | 1.146; 0.787 | 1.199 | 0.183% |
| and those that turn by 1 m/s | 1.157; 0.787 | 1.210 | 0.159% |
| those with few feeds, or that turn; steady broadcasters go 0.37 of the way, for 0.5 | the same | just under 1.2 | 0.161% |
| **the same, with 0.45 for them, and 0.64 for dark vessels** | not read | 1.198 | within its limit |

The samples that lay outside were in turns, where every tracker trails: that is the common error. A sign of a loop added nothing, and cost area where a receiver understates.
The first way to pay for the area raised the ANEES of `strait-short`'s finals by 7%, to 0.354. The second costs the headline 0.006: 0.767 for 0.761, where the baseline has 0.783.
The shares were chosen on these very seeds, so the last column has little room, and is no forecast.

**Left.** A steady vessel with over three unlike feeds has only the +1. Sources that really share their noise count as few feeds, once the audit has seen that.
For ellipses that cross, some correlation is worse than one common error. To bound every one takes the budget, or β C + γ δδ′ with 1/β + 1/2γ ≤ 1, which is 33% more area at γ = 2.

## Not taken at first: a correction from the track's past

A steady vessel's error of position goes with the gap between its velocity and its mean velocity. Regressed on that gap, in bands of its size, the squared error of dark vessels fell by 12% on `strait` and 8% on `foreign-trackers`.
That is about 0.04 of the oracle's. But the sign turns over in a turn, and on `lively-late` it is the opposite in every band. It also needs a mean that is brought up to date each second, which a resting vessel lacks.
To assume that a slow vessel lies still needs no past, and took off 3 to 6%. It was not built.

## Eight fresh seeds, and the correction after all

`coastpic score --scenario strait --seeds SEED --program PROGRAM --json`, for seeds 61701 to 61708. The figures are of dark vessels in the strait, in revision 0, over the oracle's. The pool is of squared errors.

| seed | 4f62cb78 | a0219bc3 | with the correction |
| --- | --- | --- | --- |
| 61701 | 0.801 | 0.770 | 0.740 |
| 61702 | 0.789 | 0.764 | 0.735 |
| 61703 | 0.751 | 0.758 | 0.728 |
| 61704 | 0.803 | 0.789 | 0.758 |
| 61705 | 0.814 | 0.801 | 0.765 |
| 61706 | 0.831 | 0.805 | 0.770 |
| 61707 | 0.871 | 0.871 | 0.835 |
| 61708 | 0.797 | 0.748 | 0.720 |
| **pooled error; area** | 0.806; 1.20 | 0.786; 1.15 | **0.755; 1.15** |

The last column gains 0.052. Nothing was chosen on these seeds, though an earlier form of the correction was scored on them too, at 0.757.

**Averaging alone gained 0.020, and missed the target of 0.04.** More of it would not do. On three straits of 500 vessels, all the way in place of 0.64 gave 0.750 for 0.765, with 7% more area. To send vessels with few feeds as far as the rest gave 0.754.

So the correction from the past was built (`steady.go`), with nothing fitted but its share and its gates. The fused covariance already says which error of position goes with an error of velocity: δ = −Pxv Pvv⁻¹ (v − v̄).
On two straits, regression gave 4 to 5.5 s times the gap while that is under 0.6 m/s, and nothing from 1.5 m/s or one sigma. A site that states no covariance of position with velocity gets no correction.

| three straits of 500 vessels for 100 s, seeds 31 to 33 | error | area |
| --- | --- | --- |
| before | 0.765 | 1.128 |
| 3 s times the gap, with five feeds or so only | 0.738 | 1.149 |
| 0.7 δ | 0.719 | 1.146 |
| 0.7 δ, and averaging 0.55 of the way | 0.726 | 1.129 |
| 0.7 δ, 0.54 of the way, and v̄ kept by time | 0.728 | 1.127 |
| 0.55 δ, and 0.57 of the way | 0.733 | 1.126 |
| **0.7 δ and 0.54, both reached only after 40 s on one course** | 0.729 | 1.127 |

With δ inside the fuser, shares of 0.7, 1 and 1.3 gave 0.720, 0.714 and 0.716, at areas of 1.16, 1.18 and 1.21.

**What failed.** The vessel's `course` served as v̄ at first. It fades by steps, so it spanned longer at rest, and squared errors were 3 to 4% less with rest than without. `TestAQuietCoastRestsAndIsDrawnAsWell` caught that.
The `leg` goes by time, and starts afresh after a turn: the two now differ by under 1%.

**Vessels that weave** were at first placed worse: `foreign-motion` went from 0.957 to 0.981. A gate on how much the vessel had lately swayed gave back 0.003, and a share of 0.55 gave 0.006.
To go by the length of the leg gave back nearly all.

| dark vessels' error | before | after |
| --- | --- | --- |
| `foreign-motion` 31 and 32, 90 s | 0.957 | 0.961 |
| `lively-late` 31, 90 s | 0.919 | 0.922 |
| `foreign-trackers` 31, 90 s | 0.918 | 0.912 |
| `solent` 31, 300 s: real motion | 0.868 | 0.854 |
| `echo` 1 | 0.751 | 0.733 |

**While hulls are assumed, the correction is off, and averaging is as it was.** So a coast of real hulls gains nothing, and `autoferry` has the same figures. The correction was not tried there.
