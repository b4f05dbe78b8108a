# Fleets: a crowd is no evidence against a site

**Outcome.** The audit no longer moves or melts a fleet. Boats that the radars' own trackers confuse are still often missed or doubled, so the aim of 2% of the dark boats is not met.
On six fresh seeds of `fleet`, missed and doubled boats together are 0.2, 0.9, 1.1, 1.3, 2.7 and 12.2% of all vessels. Seven boats in ten are dark, so the share of those is higher.
On the worst of those seeds, `fleet-large` has 7.4% missed and 6.8% doubled. No site is accused on any.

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
| there, a source changes group for a saving of 1, in place of up to 7 | `associate/reassign.go` |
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
