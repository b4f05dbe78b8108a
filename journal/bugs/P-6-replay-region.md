# P-6 A replay could show a vessel in another region than the live version did

**How it showed.** A vessel 2 mm from a seam was in one region live, and in the next in `/v1/view/T`.

**Cause.** A stored track's region is found from its rounded position.

**Fix.** A position that would be rounded out of its region is rounded the other way. Stretches that the old program wrote stay as they are.

**Cost.** Such a position is off by one step of the rounding at most, and not by half of one.

**Test.** `TestAReplayKeepsAVesselInTheRegionThatShowedIt`.

**Attacked.** 19,200 positions lay on or within a step of the corners of eight regions, on coasts with uneven bounds and across the antimeridian. Each was stored in the region that showed it.
