# T-36 Honest fixes can be widened until they have no weight (open)

**How it shows.** Seed 2 of `bay` has 1.203 times the oracle's area and 0.821 of its error, where aabb038 had 1.155 and 0.798. Some slow vessels rest on their radars, though fresh fixes of 4 m are listed.
Seed 1 of `coast` has an error of 0.829, where bd2a8d3 had 0.816; that was not traced. Both are too wide, and neither is overconfident.

**Cause.** It came with the cover for slow and stiff loops ([T-25](T-25-loop-with-slow-links.md)). With `widenForLagging` switched off, that seed reads 1.147 and 0.796. Which of its terms it is has not been found.

**Tried.** Scaling `sluggishness.lagM2` by how far a report with an MMSI is a filter's changed nothing. Nor did giving such reports no stiffness. Both spared only reports with an MMSI, and the terms of `sharpLagM2` for deafness and probation were not tried.

**Test.** `TestHonestFixesAreNotTakenForALaggingLoops`, which is marked as expected to fail.
