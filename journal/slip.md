# The slip: checking a site against its own past

**Outcome.** Three of four radars in a multiplying loop gave an ANEES of up to 69. They now give 0.8 at worst, with 99.4% inside. Honest coasts pay about 0.02 of the oracle's area.

## The idea
[The audit](audit.md) compares sites with each other, and so is blind where a loop's members are each other's only witnesses. But a vessel moves by the integral of its velocity, however it turns.
What a track moves beyond that, summed over about 10 s, is made of its own errors alone. The stated sigmas bound it, with no witness and no process noise.

## How much an honest site slips
The bound under any correlation is far too loose to use, so we take the worse of two honest kinds of site.
- **A Kalman filter.** Its slip is the sum of its corrections. That comes to 0.068 of the squared bound at most.
- **Errors that wander on their own,** as a textbook's do. They give up to 0.4 of the variance of position, and 0.7 of that of the run. We first left this kind out, and the area of three honest textbook sites doubled.

Our simulator's honest sites read 0.3 to 0.8 of the first limit, and its loops 1.4 to 8. The floor grows by degrees from the limit to one and a half times it, so a false alarm costs little. It is then six times the slips' variance, since a slow error slips little. That margin is measured, and not derived.

## Wrong guesses
- **A young track's first error counted for 10 s.** Honest sites with white errors then read over the limit at each start. A young track is now held against the plain mean of its past.
- **Lending a floor to every site that resembles one which slips** cost `loop-3-of-6` 0.06 of area. Only a site's first 40 scans borrow one.
- **Deleting `audit/relay.go`.** The picture stayed consistent, but a mild loop was suspect for 13% of its time, in place of 50%. It stays.
- **Deleting `mayBeCarriedOn`.** A loop's abandoned track is widened for as long as its velocity has been steady, but on two seeds of `patchy-loops` that was not enough, and left up to 15 gross errors. It stays.
- **`motion`** stays too. A slip fades in 10 s, and a hung tracker's error grows without end.

## What it gives
The worst ANEES and least share inside, over the seeds and all revisions. Area is the mean of revision 0, over the oracle's.

| scenario, seeds | bd2a8d3 | now | area |
| --- | --- | --- | --- |
| `loop-3-of-4`, 1-8 | 69, 39% | 0.80, 99.4% | 1.23 |
| `loop-3-of-3`, 1-8 | 69, 40% | 0.60, 98.7% | 2.7 |
| `loop-3-of-6`, 1-8 | 4.7, 76% | 0.48, 99.8% | 1.19 |
| `loop-receivers`, 1-8 | 10, 87% | 0.48, 99.0% | 7.7 |
| `loop-hulls`, 1-8 | 2.6, 87% | 0.73, 98.7% | 1.76 |
| `patchy-loops`, 1-10 | 19, 56% | 0.67, 99.4% | 1.17 |
| `patchy-frozen`, 1-10 | 91, 98.1% | 0.62, 99.7% | 1.14 |
| `patchy-jumps`, 1-10 and 201-208 | 366, 98.6% | 0.62, 99.7% | 1.18 |
| `patchy-drifts`, 1-10 | 142, 98.6% | 0.65, 99.6% | 1.17 |
| `lone-understated`, 1-8 | 7.6, 51% | 1.95, 90.6% on one seed | 6.9 |

On eight fresh seeds each, `loop-3-of-4` reads 0.79 and 99.5%, and `loop-3-of-3` 0.48 and 98.9%. Sixteen of `few-loop` read 0.50 and 98.9%. Of sixteen of `few-understated`, one has only 94.9% inside.
Three other fresh seeds miss promise 5, and have not been traced: `loop-hulls` 504 (1.2), `loop-receivers` 501 (1.7), and `patchy+mixed` 503 (1.2, 97.4%).

## What it costs
Means of revision 0 over seeds 1 to 4, before and after, with the changes for T-2, T-5, T-7, T-10 and T-11.

| honest coast | error over the oracle's | area over the oracle's | missed, % | doubled, % |
| --- | --- | --- | --- | --- |
| `bay` | 0.791, 0.799 | 1.136, 1.155 | 0.10, 0.10 | 0.11, 0.10 |
| `echo` | 0.816, 0.819 | 1.163, 1.174 | 0.01, 0.01 | 0.02, 0.02 |
| `patchy` | 1.110, 1.113 | 1.137, 1.145 | 0.30, 0.32 | 0.12, 0.12 |

A minute of `bay` took 4.1 and 3.5 s of processor time before, and 3.7 s twice after. The machine was busy, so a tenth would not have shown.
The real recordings meet their limits. But 0.3% of the Solent's seconds are now flagged, where none were, and `autoferry` has 6 changes of id in revision 0, which is just at its limit.

The slip alone missed [loops that hardly listen](bugs/T-19-loop-with-no-witness.md), [faint faults](bugs/T-15-faint-faults.md) and [false fixes in a crowd](bugs/T-16-false-fixes-in-a-crowd.md).
