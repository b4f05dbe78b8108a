# T-19 A multiplying loop with no witness was believed through a turn

**How it showed.** The only three radars multiply each other's tracks, velocities too. Ten seconds after their ships had turned by 30 degrees, the ANEES was 34. On `loop-receivers`, seed 501, it was 1.6.
Loops of other makes were far worse. A mesh of three read 17 to 19,000, with errors of up to a kilometre.

**Cause.** An echo moves a track by the claimed variance over the sensor's own. A loop that claims 0.4 m of a sensor of 15 m follows it by a part in 1,400 each second.
So it agrees with its own past far better than with the vessels, and [the slip](../slip.md) sees only that part of the error.

**Fix** (`inertia.go`). Such a loop is now known in four ways, none of which needs a witness.
- Its claims shrink on most of the vessels that it has long followed. The old claims then stand, from that very scan.
- Its corrections are under a fifth of what its own covariance says they must be, and another site claims as much of the vessel. A cautious honest tracker is that smooth too, as in `autoferry`, but it is alone.
- It claims under a metre, and does not leap to each echo.
- It is new, and claims better than a satellite fix. It is then on probation for 24 scans, which covers a loop that was at work before the picture began.

The track is widened by its rate of slip times its inertia, and by the lag that no slip would show. A site that has been caught stays distrusted for over ten minutes, since a loop slips only while vessels turn.

The slip itself is stricter too. A filter that states no correlation is known by its corrections, and is not excused errors of speed that last. One whose corrections are small may slip only as little.
What is left is [T-25](T-25-loop-with-slow-links.md).

**On a running cluster.** Three nodes served two such loops with no witness, each of ten ships. Under bd2a8d3 the worse one read about 200, and under f295aa3 66. From the first picture under the new rules after a rolling upgrade from either,
and after a restart, an outage of every node, a division and 110 s of silence from the sites, no second of revision 0 read over 0.3.

**Tried, and dropped.** Measuring the inertia from the roughness of the track failed for rings, whose tracks are rough whatever their lag, and for sensors that measure speed.
Applying the inertia to a lone site that understates gave it a sigma of 1,500 m for an error of 7.

**Cost.** With no witness, a loop's ellipses are several times wider than its errors, and up to 3 km. Honest `bay`, `echo` and `patchy` were unchanged to 0.001 of the oracle's error and area. Honest radars that claim under 4 m are wide for their first 24 scans, and for good if four or more relays intersect their tracks. A strand takes about 40 more bytes, and a lesson has more fields.

**Tests.** `TestALoopWithNoWitnessIsNotBelievedThroughATurn`, `TestALoopOfReceiversLeavesTheCoastConsistent`, `TestLoopsOfManyMakesAreNotBelievedWithNoWitness`, `TestALoopThatGivesItsEchoesLittleWeightIsCaught` and `TestALoopIsNotBelievedInTheFirstSecondsAfterABreak`.
`TestHonestSharpRadarsAreNotTakenForALoop` and `TestHonestRelaysAreNotTakenForALoopThatMultiplies` guard against going too far.

**Attacked** with plain input, and two faults were found. Scripted straight tracks that claimed under a metre, or whose claims were once lowered, were shown with a sigma of 363 m, as a loop's abandoned tracks are. A script is now known (`origin.go`), and reads 11 m.
An honest filter with little process noise goes on settling for minutes, which passed for shrinking claims: 232 m for a claim of 3 m. A claim may now fall as fast as averaging allows, and that filter reads 3.7 m.
The test is `TestPlainTracksStayInThePictureAndAreNotWidened`. These costs remain: a script that claims a metre is some hundreds of metres wide while most of its ships turn, and three cautious filters that claim 2.9 m, and err by 0.9 m, read 47 m. Both look like loops.
