# T-610 A boat that left a camera with fixed gains was hidden

**Found by** an independent test of [T-441](T-441-coasted-with-rounded-places.md)'s second fix, which caused it. No release had it.

**How it showed.** A camera with an alpha-beta filter stated only sigmas, and rounded speed to half a knot. A dark boat left it at 16 knots, and vanished at 2.2 km, though it was measured each second.
Through `fuse`, 107 finals of a run of 500 s lacked it, and 6 seeds of 6 failed. A real node did the same.

**Cause.** `mayBeMeasured` took a track for coasted if its variance of speed grew faster than a Kalman filter's. With fixed gains it grows as the echoes' variance does, up to the fourth power of the range.

**Fix.** That rule is undone.

**Cost.** T-441 is open again: 1 random format of 1,200 keeps a coasted track.

**Test.** `TestACraftIsShownAsItLeavesACameraWithFixedGains`.
