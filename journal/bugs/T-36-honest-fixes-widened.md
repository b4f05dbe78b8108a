# T-36 Honest relays can be widened until they have no weight (open in part)

**How it showed.** Seed 2 of `bay` had 1.203 times the oracle's area and 0.821 of its error, where aabb038 had 1.155 and 0.798.
Seed 1 of `coast` had an error of 0.829, where bd2a8d3 had 0.816; that was not traced. Both were too wide, and neither was overconfident.

**Cause.** The cover for slow loops ([T-25](T-25-loop-with-slow-links.md), `sluggishness.lagM2`) took sharp and smooth tracks without an MMSI for a loop's, as a relay's nameless copies of fixes are. Without it, that seed reads 1.147 and 0.796.

**Fix.** If a track claims no more than a fix would explain and its site is not distrusted, its vessel's broadcast bounds its lag: it is widened only as far as it lies from that, or as that is old (`witnessedLagM2`). The seed reads 1.174 and 0.809.

**Attacked.** The first fix spared every such track of a vessel that broadcasts. That let slow rings through: beside an honest receiver, 11 of 72 missed promise 5, with ANEES of up to 3.5 and as little as 80% inside.
Now one does, with 97.4% inside, as it did before either fix. See `TestASlowRingIsNotBelievedBesideItsShipsBroadcasts`.

**Still open.** On dark vessels such a relay is still widened. In that seed's strait their error is 0.845 of the oracle's, and 0.804 without the cover. Nothing was tried there, since the cover was made for just those reports.

**Tried.** Sparing only reports with an MMSI changed nothing. Dropping only the term that needs no slip, on vessels that broadcast, gave 1.182 and 0.815.

**Test.** `TestHonestFixesAreNotTakenForALaggingLoops`.
