# S-105 A view left out a ship that lay in its box

**Found by** an independent test of pictures and sectors.

**How it showed.** Frames lacked a ferry for 16 s, while it was up to 790 m inside the box.

**Cause.** Views chose regions with a margin of 500 m. A sector shows a vessel up to 2 km beyond its border, and a fast one coasts further.

**Fix.** The margin is 4 km, for views, searches, feeds and evidence.

**Test.** `TestARegionMayShowAVesselFarBeyondItsEdge`. On real nodes no frame now lacks the ferry.

**Cost.** A view within 4 km of a region reads that region too.
