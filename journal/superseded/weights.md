**Superseded** by [the rebuilt tracker](../tracker.md). The last commit with this mechanism is 85ac058.

# Weights: spending a little area on accuracy

## The problem
Covariance intersection is honest for any weights that sum to 1, so the weights are ours to choose. The textbook takes those
of the least area. They rest on two or three reports and give the others nothing, so the others' errors are never averaged in.
Earlier measurements (not ours) had hinted at this: stopping the search after three steps gave 6.1 m against the optimum's 7.5 m.

The figure that matters most to us is revision 0's error on dark vessels in the strait, as a ratio to the least-area oracle's,
while the median area stays within 1.2 times the oracle's.

## What the trade looks like
Seed 1, 40 s of `strait`, revision 0, everything as a ratio to the oracle. The budget is how far over the least area a track may go.

| budget | median area | RMSE | RMSE, dark in the strait |
| --- | --- | --- | --- |
| 1 (the textbook) | 1.00 | 0.98 | 0.99 |
| 1.14 | 1.13 | 0.81 | 0.81 |
| 1.18 | 1.17 | 0.79 | 0.79 |
| 3 (in effect, even weights) | 1.89 | 0.71 | 0.76 |

The first 14% of area buys four fifths of all that there is to gain on dark vessels. We use 1.13, which leaves room under 1.2 for an
oracle with less process noise than ours.

## Two ways to spend the budget
**The path.** Start from even weights, take multiplicative steps towards the least area, and go back along the path to the point where
the budget is just met. At most nine evaluations, each with a certificate.

**The exact trade** (commit 6ce5d53). Minimise the error that independent reports would give, subject to the budget, by Lagrange's
method: 60 steps to find the least area, then 8 multipliers of 14 steps each.

| budget 1.14: RMSE, and dark in the strait | `strait` | `bay` | `echo` | `foreign-trackers` |
| --- | --- | --- | --- | --- |
| the path | 0.81, 0.81 | 0.82, 0.86 | 0.81, 0.81 | 0.88, 1.00 |
| the exact trade | 0.80, 0.80 | 0.79, 0.86 | 0.81, 0.82 | 0.87, 1.00 |

We expected the exact trade to win clearly, since the path only approximates its solution. It gains 0 to 3% for about twenty times
the steps, and nothing to speak of on dark vessels. We kept the path.

## Smaller things
- **Copies.** Starting each report at 1 ÷ (the number of sites that say much the same) took the strait from 0.82 to 0.80 overall and
  from 0.81 to 0.80 on dark vessels. Kept: it costs one table look-up for each pair.
- **Doubtful links.** Starting a source whose association is in doubt at 0.3 changed no figure in the second decimal. Dropped.
- **Squared steps** (w ← w·g²) converge twice as fast, and we used them at first. A test against a brute-force search then found 2% of
  random vessels more than 1.65 times over the least area: two thin ellipses that cross pass the weight to and fro for ever. Scores on
  simulated coasts had hidden it, since they take the median. Now only every other step is squared.
- **Not built:** the product's mean with the intersection's covariance. It would keep the floor, and on our simulator it should come near
  the last row of the first table at the first row's area. But no theorem covers it under unknown correlation, and that theorem is the product.

## Process noise
Predicting a late report needs a noise that covers turns. Ours is q₀ in every direction, and q₁·v² across the course.

| q₀, q₁ | every link 6–8 s late: worst stratum's ANEES, area | `solent`: the same |
| --- | --- | --- |
| 0.01, 0.001 | 1.81, 1.07 | 1.25, 1.12 |
| 0.03, 0.001 | 1.32, 1.12 | 1.12, 1.15 |
| 0.01, 0.003 | 1.48, 1.10 | 1.24, 1.13 |
| 0.03, 0.003 | 1.07, 1.15 | 1.12, 1.15 |
| 0.05, 0.006 | 0.81, 1.23 | 1.03, 1.16 |

The worst stratum is that of turning vessels. We took 0.025 and 0.003; more breaks the limit on area when links are late. This is why
revision 0 of turning vessels in the Solent sits near its limit of 1.1.
