# T-782 A track that slows or turns as it coasts is never dropped (open)

**Found by** an independent test of the tracker, through `fuse`. 18c5b366 and f74c4fe4 have it too. It breaks PA8 and PF12.

**How it shows.** Two radars predict a sunk boat's track with no `seen_ms`, slowing by 0.5% a second or turning by 0.3 degrees. It stays shown on 10 seeds of 10.
With a scan each second it raises no `lost`. A straight track is dropped after 30 s.

**Cause,** by reading. Once the velocity changes, `isReckonedTo` asks for 5% of growth in each report. A prediction grows by less in a second, and by ever less as it ages.

**Test.** `TestATrackThatSlowsAsItsFilterPredictsItIsDropped` is marked as expected to fail.
