# T-36 Some sites are widened until they have no weight (open in part)

**How it showed.** Seed 2 of `bay` had 1.203 times the oracle's area and 0.821 of its error, where aabb038 had 1.155 and 0.798.
Seed 1 of `coast` had an error of 0.829, where bd2a8d3 had 0.816. Both were too wide, and neither was overconfident.

**Cause.** The cover for slow loops ([T-25](T-25-loop-with-slow-links.md), `sluggishness.lagM2`) took an honest relay's sharp and smooth tracks for a loop's. Without it, that seed reads 1.147 and 0.796.

**Fix.** A witness bounds the lag (`witnessedLagM2`). That is the vessel's broadcast, or the track of an unrelated site that is not smooth itself. A track that claims over 3.5 m, of a site that is not distrusted, is widened only as far as it lies from its witness, or as that is vague.
`bay`'s mean error is now 0.801, which is just at its limit, and `coast` reads 0.824.

**Attacked.** The first fix spared every such track of a vessel that broadcasts. That let slow rings through: beside an honest receiver, 11 of 72 missed promise 5, with ANEES of up to 3.5 and as little as 80% inside.
With the bound, one did, with 97.4% inside, as it does when nothing is spared. Of 72 rings beside honest radars none misses; three did while an echo was allowed as much as a fix.

**Attacked** with 12 slow rings beside further sites of many makes. Honest, understating and blending radars did no harm. A receiver in the ring passed for a witness: see [T-44](T-44-slow-loop-with-names.md).

**Still open.** Neither case is overconfident.
- `wrong-strait` can have 1.7 times the oracle's area, where the limit is 1.3. On the seed that was traced, one receiver is in the loop and the other understates. The oracle is told the factor, and keeps a fix of 4 m.
  The service adds an inflation and two floors, so the weight goes to radars of 6 m. Cutting the audit's floor to a sixth took that seed from 1.54 only to 1.53, and was not kept.
- One scale for each site was tried on seed 16 with 100 vessels, where the area is 1.51. Dropping the lag and the slip floor of an inflated site gave 1.49, and also sparing bare fixes their lag 1.47.
  Only dropping every floor and every lag reached 1.22. The understating receiver reads 1.2 against the radars, so the audit has no scale for it, and only its own past widens it.
  Capping that by what witnesses measure would leave a loop uncovered for the 11 s by which the final lags, so nothing was changed.
- On seed 1 of `echo`, dark vessels in the strait have an area of 1.2004, where the limit is 1.2. A smaller budget for dark vessels meets it, but adds to an error that has no room.

**Tests.** `TestHonestFixesAreNotTakenForALaggingLoops` and `TestASlowRingIsNotBelievedBesideItsShipsBroadcasts`. `TestAReceiverThatUnderstatesIsWidenedNoMoreThanItNeeds` is marked as expected to fail.
