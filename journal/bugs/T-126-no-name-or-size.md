# T-126 A ship never got its name or size

**Found by** an independent test of scenes.

**How it showed.** One receiver gave only its MMSI, and another everything.

**Cause.** Particulars came from the freshest fix, and one without `seen_ms` always seems that.

**Fix.** They are taken from any of its sources that has its MMSI.

**Test.** `TestAShipTakesItsSizeFromWhicheverReceiverGivesIt`.
