# T-27 Some faults that few or no vessels witness were believed

**How it showed.** These were the misses of [the fresh random coasts](../random-coasts.md) that some tracker might have avoided.

| what | seeds of `random` | worst ANEES | the fix |
| --- | --- | --- | --- |
| A radar that nothing overlaps goes out of line while it runs. | 20163, 20413 | 3.5 | A distortion is fitted to its tracks' slips, and held as a doubt (`audit/jolt.go`). |
| A clock is reset, by less than a slip may be. | 20352 | 0.9, with 97.8% inside | The same is done for the tracks' last single step, and for receivers too. |
| A clock is off by a few sigmas on one to four shared vessels. | 20412, 30943 | 9.0 | Each look paid for its choice of distortion afresh. A clock's evidence is now pooled over 20 s, and the site is widened along its courses from 1.8 sigmas (`audit/lateness.go`). |
| A loop multiplies on half a dozen vessels. | 20149, 20162, 30066, 30109 | 1.3 | Between turns it neither slips nor seems deaf. But its covariances imply next to no process noise, so each track is widened by the lag of such a filter (`stiffnessM2`). |
| A site in a loop understates, and honest relays pass that on. | 30897 | 1.4 | One sharp track that moves far more than it states, where its site's others do not, is multiplied by that factor (`jumpiness`). |
| That site is caught, and a relay's copy of its track takes the weight. | 30170 | 0.7, with 97.2% inside | No related site may claim more of that vessel than the caught one should have (`taint.go`). |
| A relay passes on a hung site's track of a boat at rest, which then creeps away. | 31218 | 1.8 | Copies were known by their velocity, which all vessels at rest share. One that also claims the same, and has had no news, is widened by 0.5 m/s (`markIfCopyOf`). |

All of those now keep the promise.

**Cost.** A lone site that is put right is widened too, for up to 50 minutes, since nothing says which side of the jump is right. Two sites that steadily see different ends of their only shared ship look like a clock, and are both wider along its course.
Filters that allow under 0.003 m²/s³ for manoeuvres, and err alike, get up to 24 m more. A lesson has a new field, `lateness`, which older programs ignore.

**What no tracker can detect.** A lone camera that has always understated two or three times (20229, 20408) gives the reports of an honest one whose errors of range last, and no other site sees its vessels.
A clock that has always been off by under about two sigmas of the pooled comparison (30937) gives what honest sites give one time in twenty.

**The later misses.** Sixteen coasts of [the sweeps](../random-coasts.md) were left. Ten now keep the promise, two of them by the fixes of [T-40](T-40-hung-tracker-misleads.md). The other six were traced.

| seed | worst | what is wrong | could a tracker tell? |
| --- | --- | --- | --- |
| 32050 | 1.1, 93% | A radar is out of line from the start. It is covered from its first shared vessel, at about 70 s. | not sooner |
| 32135 | 3.4, 72% | The same, and its only peer is a hung camera in its own loop. | no |
| 32531 | 0.7, 96% | A receiver's clock is off from the start, and the only radar has always hung. | no |
| 32287 | 0.5, 97% | A radar's ranges are 67 m out for the first 33 s. The vessel that is outside is one that it alone sees. | hardly |
| 32682 | 0.8, 96% | The only two radars are both out, in much the same direction. | not what they have in common |
| 31736 | 0.7, 98% | With one radar hung, the sharpest that is left has one end of a ship of 137 m. | in part; see [T-8](T-8-long-ships-taken-for-points.md) |

**What the ellipse misses.** Two faults at once can leave 96% inside (32682), or an ANEES of 2.2 (33936). The largest errors of the latter are in the picture's first second, when a whole loop agrees on copies that are 250 m out, and no site has been judged yet. So are those of 71096.
On 71058 a loop that multiplies carries a weaving craft's lost track on, with 7 gross errors. No fix has been tried for that.
Seeds 34295, 35993, 50392, 50463 and 71324 now keep the promise, by the margin for quiet coasts ([T-8](T-8-long-ships-taken-for-points.md)).
Two other fixes were tried for two faults: to reach the places of accused sites where those are most of a vessel's, and to reach a source that such sites have outvoted. Neither mended a coast, so they were left out.
[The later sweeps](../random-coasts.md) were traced too. Most of their misses cannot be detected, and the commonest that can was [T-47](T-47-blends-of-hung-tracks.md).

**Tests.** `TestAFaultThatFewOrNoVesselsWitnessIsCovered`, `TestAClockThatNoOneLookShowsIsCoveredAndOutlastsTheMemory`, `TestALoneSiteWhoseClockIsResetIsItsOwnWitness`,
`TestALoneRadarThatGoesOutOfLineIsItsOwnWitness` and `TestARadarThatNothingOverlapsIsCoveredOnceItTurns`.

**Closed by [the bound](../bound.md).** A track that rests on a site which nothing has checked says `unchecked`, and `bound_m` holds its vessel. On 32050, 32135, 33936 and 73318, under 1.5% are outside an ellipse without that flag.
Where two radars are out alike (32682, 35993) they pass for two witnesses, and up to 4.3% are outside the ellipse, but inside the bound. Without the margin for quiet coasts, 30170 had 98.4% inside. It and 35993 have since come back over 98.5%, and are held to that.
See `TestAFaultThatNothingWitnessesIsUncheckedAndBounded` and `TestFaultsThatTheEllipseJustMissesAreBounded`. The lost track of 71058 still gives 11 gross errors.

**Attacked** with honest coasts of 6 and 40 points that two to four sites follow, with white noise or textbook Kalman filters of 0.0001 to 1 m²/s³, and echoes of 5 to 50 m. None was overconfident.
- Filters of 0.001 m²/s³ or less had up to 25 times the area that aabb038 gave them. The sites of a loop err alike, and honest ones do not, so stiffness now counts only beside a related site.
  Most are back within a third of what they had. See `TestStiffFiltersThatErrApartAreNotTakenForALoop`.
- Receivers that understated three to five times, and claimed 2 m, were missed on seeds 32044, 32316 and 32566. The floor on fixes was set only by receivers that shared a dozen vessels. Now one vessel is enough (`vaguestFixM2`).
  So few seldom include a fresh fix, so on a quiet coast an honest receiver that claims under 3.8 m is mostly shown at that. A receiver that shares no vessel, or still claims over 4 m, gains no floor.

**Two radars that are out alike.** Two radars that are out alike bear each other out, and give the reports of two sound ones whose vessels lie elsewhere. Within 1.5 km of each other they are now [one witness](../both-readings.md) (`TestTwoRadarsThatHaveLongBeenOutAlikeAreUnchecked`). For distant ones it is a limit.

On `random` 32682, under 1.5% are now outside their ellipses without `unchecked`, and `TestFaultsThatTheEllipseJustMissesAreBounded` holds it to that. That is no cure: [new tracks are no witnesses](T-240-copies-that-differ.md), so 75% of its short run is flagged, for 55.
A margin for tails of 30%, for 20, also passed that one seed. That is 8% more area for every dark vessel, and finds no fault, so it was left out.
