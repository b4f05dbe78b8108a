# T-28 A coast's only tracker, hung before its first scan, was believed

**How it showed.** On `random`, seed 20379, the only radar has hung from the start: the ANEES was 61, with 883 gross errors. On seed 20436 it was 153. On seed 20320 the only receiver has, and 95% lay inside.

**Cause.** A site was called hung, and a stuck track was widened, only once some track was known to move. That spared a script which repeats a position with a speed, and here no track ever moves.

**Fix** (`origin.go`, `stale.go`). A tracker is now told from a script without any movement: its tracks have a filter's covariances, and each has its own.
Its stuck tracks are widened by the way that they should have gone, by the stated error of that velocity, and for turns. After 15 scans so are its slow ones, and the operators are told. The vessels stay in the picture.

**Cost.** A script that repeats positions with speeds, and gives each track a different covariance of position with speed, is widened too.

**What cannot be told.** A hung tracker with one track, or one that states no such covariance, sends just what a script does.

**Tests.** `TestATrackerThatHasHungFromTheStartIsNotBelieved` and `TestATrackerThatHasAlwaysHungIsShownWide`.
