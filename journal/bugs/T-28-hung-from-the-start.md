# T-28 A coast's only tracker, hung before its first scan, is believed (open)

**How it shows.** On `random`, seed 20379, the only radar has hung from the start: the ANEES is 61, with 883 gross errors. On seed 20320 the only receiver has, and 95% lie inside.

**Cause** (read, not run). A site is called hung, and a stuck track is widened, only once some track is known to move. That spares a sender whose positions never follow its velocities, and here no track ever moves.

**What was tried.** No fix. Widening every stuck track by its way, whatever its site has done, should mend it. It changes the picture for every scripted scan that repeats a position with a speed.

**Test.** `TestATrackerThatHasHungFromTheStartIsNotBelieved`, marked as expected to fail.
