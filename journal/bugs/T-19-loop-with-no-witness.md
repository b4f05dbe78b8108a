# T-19 A multiplying loop with no witness is believed through a turn (open)

**How it shows.** The only three radars multiply each other's tracks, velocities too. Ten seconds after their ships have turned by 30 degrees, the ANEES is 34.
Over five minutes of such turns, a loop that began in the 100th second read 2.7 to 88, by how much process noise its members add. At bd2a8d3 the same runs read 10 to 2,250.
On `loop-receivers`, seed 501, where three receivers multiply and there is no radar, the ANEES is 1.6. That run has not been traced.

**Cause.** The loop's velocity lags a turn as its position does. So its tracks agree with their own past far better than with the vessels, and [the slip](../slip.md) sees only a small part of the error.
At worst the sites are called suspect, but the floor gives a sigma of only 10 m. No other site is there for the audit to compare them with.

**What was tried.** No fix. The floor's margin would have to grow about a hundred times, which every false alarm of an honest site would pay for.
A `min_sigma_m` for the sites limits the harm, and a radar outside the loop gives the audit a witness.

**Tests.** `TestALoopWithNoWitnessIsNotBelievedThroughATurn` and `TestALoopOfReceiversLeavesTheCoastConsistent`, marked as expected to fail.
