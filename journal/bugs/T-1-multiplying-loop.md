# T-1 A loop of relays that multiplies was believed

**How it showed.** With three of four radars relaying each other and multiplying, the ellipses shrank to under a tenth of their honest area.
The ANEES was up to 69, and over half of the vessels lay outside. Most coasts that differed from `bay` did likewise.

**Cause.** The audit only compared sites with each other. A loop's members were each other's witnesses, and an honest radar is too vague to check a claim of 2 m.
A loop also handed abandoned tracks round under new labels, as sure as ever.

**Fix.** Each site is also checked against its own past, which needs no witness: [the slip](../slip.md). A site that slips too much gets a floor, and each of its tracks is widened by its own slip and for the turns
that it may have been carried through. A site that has just joined takes the floor of the sites that it resembles. A site that has only been compared with widened ones no longer counts as a sharp witness.

**Cost.** Area and processor time, as in [the slip](../slip.md). Each strand is larger in a checkpoint, which only the same rules read.

**Test.** `TestALoopOfRadarsLeavesADarkCoastConsistent`, `TestMultiplyingLoopsLeaveASparseCoastConsistent`, `TestAMultiplyingLoopAmongHullsLeavesTheCoastConsistent` and `TestAnOldFixThatALoopCarriesOnIsNoGrossError`.

**Attacked.** Honest radars with errors of speed that last, rounded positions, jittery times and velocities that lag stayed consistent. A lone one with lasting errors of speed was widened five times in sigma, and of three such, one was called suspect.
Odd but valid reports caused no panic and no track sharper than its sources allow, and scans up to 8 s late changed no final. A loop of all the radars that began in mid-run broke it: [T-19](T-19-loop-with-no-witness.md).
