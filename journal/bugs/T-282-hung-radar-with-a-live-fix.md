# T-282 A hung radar that passes on a live fix is not called hung (open)

**Found by** an independent test of the fusion's fixes.

**How it showed.** Its vessels stayed for two minutes, and its water looked watched for good.

**Cause.** Any changed position is a sign of life, though a fix needs no working radar.

**What failed.** Once two of a site's tracks without an MMSI were stuck, those with one said nothing for it. The stuck tracks then went after 10 to 22 s, and `blind` was raised.
But a radar may give its own echoes an MMSI too. Working radars were called hung, which hid a ship in distress ([T-341](T-341.md)), so the rule was undone.

**Test.** `TestAHungRadarIsCalledSoThoughItPassesOnALiveFix` is marked as expected to fail.
