# T-341 Two stuck echoes got a working radar called hung

**Found by** an independent test of the fix for [T-282](T-282-hung-radar-with-a-live-fix.md).

**How it showed.** A radar gave its moving ships' MMSIs, and two of its dark tracks stuck. Its ships at rest, one of them in distress, left the picture, and `blind` was raised.
Dark boats that were looked at each 20 s beside a live fix were missing half the time.

**Cause.** Once two tracks without an MMSI were stuck, every track with one was taken for a fix that said nothing for the radar.

**Fix.** That rule is undone. Through `fuse`, neither scene hides a vessel, on three seeds each.

**Cost.** T-282 is open again.

**Test.** `TestTwoStuckEchoesDoNotHideAWorkingRadarsMooredShip`.
