# Weights: what a sixth more area can buy

[Averaging](../averaging.md) has replaced this.

**Outcome.** Each track's ellipse may be 1.17 times the least that covariance intersection allows (1.12 if the vessel broadcasts).
That area goes to the sources that buy the most accuracy, and the vaguest get nothing. Dark vessels in the strait then have about 0.79 of
the least-area oracle's error. [The earlier method](weights.md) gave 0.83 on the same seeds.

## The problem
The weights of least area rest on two or three reports, so the others' errors are never averaged in. Our headline figure is revision 0's
error on dark vessels in the strait over the oracle's: at most 0.80, at no more than 1.2 times its area.

Two things are ours to choose. The **gains** say how much each report moves the position. The **weights** make the bound
Σ KᵢPᵢKᵢ′/wᵢ, which holds under any correlation and is never below the intersection with those weights. For given gains the best weights have
a closed form, so the question is the gains.

## The options
`strait` with 700 vessels, and `bay`; 45 s, seeds 1 to 3, revision 0. Each cell is the dark vessels' error and area over the oracle's.

| gains | strait | bay | passes over the sources |
| --- | --- | --- | --- |
| a straight line from the least-area weights towards even ones (commit 2cf63dd) | 0.826, 1.156 | 0.845, 1.149 | about 11 |
| the least of ln area + price · ln error, at one price for all | 0.768, 1.166 | 0.741, **1.302** | 4 |
| the same, with the price steered to each vessel's budget, until it converges | 0.781, 1.165 | 0.786, 1.169 | 36 |
| one price, and then straight back towards the least area until the budget is met | 0.790, 1.166 | 0.810, 1.174 | 13 |
| **steered for three steps, and then back if it is over** (seeds 1 and 2) | 0.780, 1.141 | 0.833, 1.165 | at most 11 |

The straight line gives every source a share, and a vague one costs much area for little accuracy. Minimising area and error together
works like filling a basin: sources above the water line get nothing. That is worth 0.04 to 0.06 at the same area.

One price for all is the cheapest and, in the strait, the best, since it spends most where there are most sources to average. But its area follows the
coast: 1.03 with three sites, 1.34 in `echo`. We want a promise that holds on coasts that we have not seen, so each vessel has its own budget.

## What we got wrong
- The earlier entry found that the exact trade gained only 0 to 3%, and we believed it. It had compared weights for the plain intersection.
- Three steps of the search for the least area looked like a large gain. They overestimated that area by up to 10%, so the budget was simply larger.
- Steering the price harder, to meet the budget exactly, overshot downwards, and still left one random vessel in fifty 1.5 times over.
- Giving more area to vessels with large errors in metres, or counting copies more or less strictly, moved along the same curve.
- We widened by the sources' disagreement as soon as it passed its honest mean. With spread gains, sites that are exactly calibrated often
  do that, and paid for it in area. It now starts at twice the mean.

## Where it stops
Seeds differ more than methods do, from 0.76 to 0.85, by where the sites happen to stand. Where a dark vessel has two or three sources
(`foreign-few`, `patchy`) there is little to average, and the figure stays at 0.93 to 0.98.

The limit of 0.80 cannot be met on such seeds by any choice of gains that we know. On three of the worst (`strait` with 1,200 vessels, seeds 3, 6 and 8) we read 0.818, and 0.797 with a budget of 1.5.
The naive product, told the true association and free of any budget, reads 0.79, 0.81 and 0.85. More steps, another price and counting copies otherwise each moved it by 0.006 or less.
Turning vessels are an eighth of the seconds and a quarter of the squared error, and on them the figure is 0.90: every tracker lags the same way, and no average removes that.
A correction for the lag would have to be learned for each site, since sites that do not filter have none. We did not try it.
