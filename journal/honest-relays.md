# Telling honest relays from loops that multiply

**The problem.** The detector of lagging loops went by smoothness: corrections that are small for the covariance, with some slip or a sharp claim.
On Autoferry, the only real radar, tracks that err by 8 m were shown at 54 m without their extent. Two honest relays that claim 6 m were shown at 11.

A separate generator made it plain. It has exact Kalman filters, polar noise, and rings that intersect with a fixed weight. The simulator's own relays had hidden the fault, since its trackers allow for more manoeuvre than its vessels make.

| 80 dark vessels, one seed each: error, and area without the extent after the first minute, over the oracle's | bd2a8d3 | before | with the residual |
| --- | --- | --- | --- |
| two rings of three | 0.76, 1.14 | 0.86, 3.9 | 0.76, 1.15 |
| links and looks of 3 s | 0.73, 1.17 | 0.86, 41 | 0.73, 1.18 |
| vague radars, and 0.7 of the weight on the neighbour | 0.86, 1.14 | 0.92, 8.5 | 0.86, 1.15 |
| vessels that manoeuvre just as the filters expect | 0.87, 1.16 | 0.89, 130 | 0.87, 1.19 |
| *a slow loop that multiplies:* ANEES | 15 | 0.11 | 0.11 |

**Why it fired.**
- Autoferry's trackers are cautious. Real errors last, so they allow for far more noise than one echo has, and their corrections are 3 to 30% of what the covariance says. That was read as a low gain. A plain copy that claimed under twice as much counted as the rest of a loop, and the copies' lag was then passed back to the originals.
- A ring that intersects is smooth too. Its slip is set by the vessels' manoeuvres, and reaches 0.6 where the limit for an honest relay was 0.32. That limit had been fitted to calm vessels.

**The options.** A scalar model of 4,000 rings, half of them honest, gave 15 statistics of a site's own past. Delay, weight, feedback, noise and the time between looks were drawn at random.

| widen a smooth site if | honest rings widened over 1.5 times | multiplying loops left with an ANEES over 2, of 602 that claim over 2.4 m |
| --- | --- | --- |
| never | 0.1% | 275 |
| it slips, or claims under 6 m (the old rule) | 21.6% | 96 |
| it slips | 17.8% | 139 |
| the old rule, and slip over corrections is above 2 | 3.1% | 161 |
| **the old rule, and its residual is large or its corrections are tiny** | **0.8%** | 101 |

The **residual** is the change of velocity beyond Pᵥₚ Pₚₚ⁻¹ times the correction of position, summed over ten seconds. A Kalman filter of positions has none, whatever the vessel does, and an intersection of such filters has little.
A loop that multiplies states a time constant that it does not have. `multiplying` in `sluggish.go` makes the limit fall with the square of the corrections, which is that last row without its step.

A delayed copy has a residual too, so Autoferry was still at 21 m. But it lies exactly along the correction: 83 to 100% of Autoferry's corrections are aligned within 0.03 rad, against 2 to 40% in the tests' loops. Such a site blends nothing, and is never taken to lag for smoothness.
Autoferry then has a median sigma of 5.4 m and an ANEES of 0.64, and every test of a loop passes unchanged.

**Wrong guesses.** Dropping only the rule for sharp claims mends little, and loses loops. Alignment alone does not do: honest rings with unlike sensors have 35%, as loops do.
The check that a Kalman filter's corrections match its covariance also fired on rings, whose covariance does not fall by their corrections. It now applies only to sites that blend nothing, which took one ring's error from 0.88 to 0.86.

**What is left.** An honest mesh that keeps under a third of the weight on its own sensor can still be widened. A loop that takes others' positions as echoes has no residual; the one that was tried was caught by its slip.
By the scalar model, which leaves out the audit and the check of shrinking claims, one in six of those mild loops is missed with no witness, as before.

**Tests.** `TestHonestRelaysAreShownAsSharplyAsTheyClaim` and `TestACautiousFilterAndItsCopyAreNotTakenForALoop`.
