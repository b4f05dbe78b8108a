# T-282 A hung radar that passed on a live fix was not called hung

**Found by** an independent test of the fusion's fixes.

**How it showed.** Its vessels stayed for two minutes, and its water looked watched for good.

**Cause.** Any changed position was a sign of life, though a fix needs no working radar.

**Fix.** Once two of a site's tracks without an MMSI are stuck, those with one say nothing for it. A hung site's tracks that still move stay in the picture, so the fix is not hidden with the rest.
Through `fuse`, the stuck tracks go after 10 to 22 s, and `blind` is raised.

**What is left.** A single stuck echo among live tracks with MMSIs is blamed alone.

**Test.** `TestAHungRadarIsCalledSoThoughItPassesOnALiveFix`.
