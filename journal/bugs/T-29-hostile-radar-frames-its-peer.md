# T-29 A hostile radar could move its only peer off its vessels

**How it showed.** Two radars share eight vessels. One reports them all turned by a degree about the other's mast. The honest radar was blamed and moved,
and every track was far outside its ellipse: an ANEES of 347, with nothing disputed.

**Cause.** There were two.
- Between two feeds the simpler explanation stands, and a liar can choose it. The moved radar was kept wide, but the liar's sharp tracks took the weight.
- The search for lost vessels proposes offsets, which only a dozen vessels may confirm. On fewer they were dropped again, unless the site's judgement was put off for its peer's.
  Then they stayed for good, with nothing added to the covariance.

**Fix.** On under a dozen vessels a search's offsets are always dropped (`judge`). While a site is moved on one feed's word, each of its vessels' ellipses reaches the place that it gave, whoever takes the weight (`placeBeforeFraming`).

**Cost.** Two radars that share few vessels, of which one is out of line, have a sigma along the offset of about its size, until it is mended or a third feed agrees.

**From a dozen shared vessels** the offset is registered, and two feeds cannot tell this lie from a misaligned radar, unless one's tracks were seen to move ([T-41](T-41-sound-site-moved-for-a-wrong-one.md)).
A lie that was there from the start, or grew slowly, was still believed, with an ANEES of up to 450. Now the ellipses reach both places there too, unless the registered site has itself jumped or slipped (`IsRegisteredOnOneWord`).
A radar that has always been out by 0.4° or 1°, beside one other on 25 ships, so has a sigma of 77 or 190 m where it had 10, with the same error. A third feed, or mending it, ends that. Broadcasts count as more than one word.

**Tests.** `TestAHostileRadarCannotMoveItsOnlyPeerOffItsVessels` and `TestARadarThatFramesItsOnlyPeerFromTheStartOrSlowlyIsNotBelieved`.
