# T-110 A multiplying loop passed for honest relays

**Found by** an independent test of the fusion.

**How it showed.** Two radars of 50 m multiplied each other's tracks. ANEES was about 1,000, and both were `ok`.

**Cause.** A residual under a fixed threshold excused a site. A deaf loop hardly corrects at all, so it was excused.

**Fix.** A track's lag is its steady drift over its measured gain, both in its own covariance (`response.go`). [Random rings](../random-rings.md) has the figures, and what followed.

**Test.** `TestTwoVagueRadarsThatMultiplyDoNotPassForHonestRelays` and `TestRandomRingsAreNotOverconfident`.

**Cost.** More honest meshes are too wide.
