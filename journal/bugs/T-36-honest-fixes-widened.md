# T-36 Some sites are widened until they have no weight (fixed)

**How it showed.** Seed 2 of `bay` had 1.203 times the oracle's area and 0.821 of its error, where aabb038 had 1.155 and 0.798.
Seed 1 of `coast` had an error of 0.829, where bd2a8d3 had 0.816. Both were too wide, and neither was overconfident.

**Cause.** The cover for slow loops ([T-25](T-25-loop-with-slow-links.md), `sluggishness.lagM2`) took an honest relay's sharp and smooth tracks for a loop's. Without it, that seed reads 1.147 and 0.796.

**Fix.** A witness bounds the lag (`witnessedLagM2`). That is the vessel's broadcast, or the track of an unrelated site that is not smooth itself. A track that claims over 3.5 m, of a site that is not distrusted, is widened only as far as it lies from its witness, or as that is vague.
`bay`'s mean error is now 0.801, which is just at its limit, and `coast` reads 0.824.

**Attacked.** The first fix spared every such track of a vessel that broadcasts. That let slow rings through: beside an honest receiver, 11 of 72 missed promise 5, with ANEES of up to 3.5 and as little as 80% inside.
With the bound, one did, with 97.4% inside, as it does when nothing is spared. Of 72 rings beside honest radars none misses; three did while an echo was allowed as much as a fix.

**Attacked** with 12 slow rings beside further sites of many makes. Honest, understating and blending radars did no harm. A receiver in the ring passed for a witness: see [T-44](T-44-slow-loop-with-names.md).

**A receiver that understates.** `wrong-strait` could have 1.7 times the oracle's area, where the limit is 1.3. One receiver is in the loop and the other understates four times.
Its fixes got a factor, two floors, a loop's lag and an allowance for being carried through turns, all added up. So the weight went to radars of 6 m.

| seed 16, with 100 vessels | area | error |
| --- | --- | --- |
| before | 1.51 | 1.05 |
| no lag or slip floor for a site that the audit inflates; nor any lag for a bare fix | 1.49; 1.47 | |
| the largest of the factor and the floors, in place of their sum | 1.47 | 1.05 |
| that, with no lag; with no allowance for turns | 1.42; 1.39 | 0.99; 1.05 |
| **that, with neither** | **1.23** | **0.96** |

The second row failed because the receiver reads only 1.2 against the radars, so the audit has no scale for it. The last is kept, for a fix that one scale explains (`isOrdinaryFix`):
it has no filter's covariance when it is fresh, claims 1.5 m or more, and its site slips by no more than a fix can. A loop fails one of those, and is widened as before.

On seed 1 of `echo`, dark vessels in the strait have an area of 1.2004, where the limit is 1.2. A smaller budget for dark vessels meets it, but adds to an error that has no room.

**Tests.** `TestHonestFixesAreNotTakenForALaggingLoops`, `TestASlowRingIsNotBelievedBesideItsShipsBroadcasts` and `TestAReceiverThatUnderstatesIsWidenedNoMoreThanItNeeds`.
