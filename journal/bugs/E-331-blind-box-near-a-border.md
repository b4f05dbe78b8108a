# E-331 A feed whose box lay in a dead sector answered with an empty sea

**Found by** an independent test of the feeds, once. The fix was shown by a unit test only.

**How it showed.** 3.5 km from the border, GeoJSON was 200 with no features, and not 503.

**Cause.** The live neighbour, which is watched for its strays, counted as a picture of the box.

**Fix.** Only the regions that the box overlaps count, unless there is a stray to show.

**Test.** `TestABoxIsBlindThoughARegionBesideItIsCurrent`.

**Cost.** None.
