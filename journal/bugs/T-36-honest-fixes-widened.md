# T-36 Honest relays can be widened until they have no weight (open in part)

**How it showed.** Seed 2 of `bay` had 1.203 times the oracle's area and 0.821 of its error, where aabb038 had 1.155 and 0.798.
Seed 1 of `coast` had an error of 0.829, where bd2a8d3 had 0.816; that was not traced. Both were too wide, and neither was overconfident.

**Cause.** The cover for slow loops ([T-25](T-25-loop-with-slow-links.md), `sluggishness.lagM2`) took sharp and smooth tracks without an MMSI for a loop's, as a relay's nameless copies of fixes are. Without it, that seed reads 1.147 and 0.796.

**Fix.** A track is spared if its vessel broadcasts, it claims no more than a fix would explain, and its site is not distrusted (`mayRestOnFixes`). The seed reads 1.167 and 0.806.

**Cost.** A slow loop that nothing has caught is not widened on a broadcasting vessel until it claims under 3.5 m. The broadcast is then listed beside it.

**Still open.** On dark vessels such a relay is still widened. In that seed's strait their error is 0.845 of the oracle's, and 0.804 without the cover. Nothing was tried there, since the cover was made for just those reports.

**Tried.** Sparing only reports with an MMSI changed nothing. Dropping only the term that needs no slip, on vessels that broadcast, gave 1.182 and 0.815.

**Test.** `TestHonestFixesAreNotTakenForALaggingLoops`.
