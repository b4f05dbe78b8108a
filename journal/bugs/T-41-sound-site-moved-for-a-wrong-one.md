# T-41 A sound site was moved for a wrong one's fault

**How it showed.** On seed 34407 of `random`, a radar's bearings were 0.9° out beside one camera, and the ANEES stayed near 3 for 50 s.
On seed 33776 a radar's ranges were out in a loop with two cameras and a receiver, and the run's ANEES was 18.

**Cause.** On the first, the audit rightly found the radar's fault the simpler explanation. But registration, which goes by whoever has a dozen samples, had already shifted the camera onto it. The radar then seemed nearly right.
On the second, the cameras passed on the radar's tracks, and were fitted with a shift of the right size in the wrong direction. Their ellipses were needles along that.

**Fix.** A site that is cleared against its only witness is not shifted (`mayBeShifted`). A site that may pass on distorted tracks is widened across the distortion too, by about a third of it (`Doubted`).

**Cost.** Seed 33776 has a third more area, and 33936, with two such radars, 1.6 times as much.

**Tried.** Widening every doubted site across its distortion, by less, helped less and cost area where there is no loop.

**Attacked** with two scripted radars on 25 ships. One that turned its picture about the other's mast passed for the cleared one, and the sound one was registered: an ANEES of 20, where it had been 0.03.
That is the limit of [T-29](T-29-hostile-radar-frames-its-peer.md), which the old order of registration had hidden at times, and had paid for with an ANEES of 5.8 beside a radar that really was out.
Now the ellipses reach the registered site's own places if its accuser has jumped or slipped and it has not (`hasShakierPeer`, `TestARadarThatBeginsToFrameItsOnlyPeerIsNotBelieved`). A slip is held against a site for about twelve minutes, and a jump until an upgrade.
A lie that is there from the start was covered later, under T-29.

**Tests.** Both seeds are in `TestAFaultThatFewOrNoVesselsWitnessIsCovered`.
