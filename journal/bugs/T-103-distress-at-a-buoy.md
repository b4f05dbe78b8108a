# T-103 A boat in distress that passed a buoy was shown at the buoy

**Found by** an independent test of the fusion.

**How it showed.** Radars saw the buoy and missed the boat. Its track stayed on the buoy, up to 2.9 km off.

**Cause.** Its fixes were taken for a false position of that echo, for as long as the two speeds were within 6 knots. The guard for calls read a status that had been wiped.

**Fix.** Two tied groups are parted once their gap has grown as their velocities say (`parting.go`). A call is read from the fix itself, and is never tied to another's echo.

**What failed.** It also freed lies: see [T-244](T-244-lie-leaves-its-anchorage.md).

**What is left.** [T-242](T-242-overtaking-yacht.md).

**Test.** `TestWhateverSlowlyPassesABuoyIsShownOnceItIsClear`.
