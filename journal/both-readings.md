# The bound covers both readings

**Problem.** `bound_m` failed where the tracker took for certain whose an echo is, or that two sources are independent. In each case the opposite scene gives the same reports, so each better guess had broken the opposite test.

**Decision.** Guess as before, but bound both readings. Each row is 24 random scenes of `TestTheBoundHoldsBothReadingsOfRandomScenes`, in boat-seconds outside the bound.

| the two readings | rule | 4f62cb78 | now |
| --- | --- | --- | --- |
| a boat passes an unseen yacht, or the yacht creeps off ([T-491](bugs/T-491-passer-by-and-unseen-yacht.md)) | the ellipse reaches the track's own slow fix, up to 300 m | 487 of 12,000 | 0 |
| a new receiver hears fixes, or names a radar's states ([T-740](bugs/T-740-a-receiver-that-relays-a-radar.md)) | it is not taken at its word until one of its tracks has been told from a copy | 588 of 7,920 | 0 |
| two close radars are sound, or out alike ([T-27](bugs/T-27-faults-with-few-witnesses.md)) | radars or cameras within 1.5 km are one witness | 4,476 of 5,760 | 0 |

A fourth has its own test, on 24 scenes. A fix stays at rest while its echo sails off: a lie, or a yacht and its tender ([T-445](bugs/T-445-broadcast-left-at-the-mooring.md)). It stays `disputed`, and reaches the echo.
At first that needed a radar which was known to watch the place, and a scripted coast with two vessels had none. But the radars had the echo just there, so a fix at rest now needs no more.
The ellipse can be kilometres long, and still raises `collision` (`TestAYachtThatIsWidenedTowardsItsTenderStillRaisesACollision`).

**Other options.**
- With no limit of 300 m, a false fix makes a ship too wide for a collision to be foreseen ([W-611](bugs/W-611-false-fix-silences-a-collision.md)).
- To make each broadcast wait would take 27 minutes for a moored ship. So the receiver waits, once.
- At first the finding was worked out each second from the receiver's present tracks, and so every upgrade waited again. It is now in the site's lesson, as `own_fixes`.
  A lesson of "has had a long track" would clear a relay too, whose copies are forgotten in an upgrade. So a receiver that shadows another site does not get it. After an upgrade, such a relay leaves none of 6,000 outside, for 1,932.

**Cost.** On `small` with two loops, seed 1, 12.8% of revision 0's tracks are `unchecked`, for 4.8. All of that is in the first 40 s: 0.0% are after. A yacht with no echo is `disputed` once its tender has left.
Drills of 300 s on `small+real` and `small+anchorages`, seeds 1 and 2, have the same needless alerts as with 4f62cb78: three and none.

**Left.** Distant radars that share an error give the reports of a true picture. The bound promises one fault.

## A lost track that is shown alone

These changes moved one gross error into `random-honest` 17075: a relay's last copy of a fast craft's lost track, 1.1 km off, in a revision in between.
A fast track that relays may have kept alive gets twice the run of another lost one, but that was known only by its having several sources.
It now also goes to a dark track that is 15 s older than its group, since that has run on through other groups.
The wrong guess was that its borrowed existence of 1.0 had kept it from counting as lost. It counted already, and that change moved nothing.
