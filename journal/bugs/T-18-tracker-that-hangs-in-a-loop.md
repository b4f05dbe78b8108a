# T-18 A tracker that hung inside a relay loop left stale vessels in the picture

**How it showed.** Seeds 19 and 1041 of `random` read an ANEES of 5 and 23, with 200 and 1,467 gross errors.

**Cause.** The hung site's own reports were left out, but the loop's other sites passed its stale tracks on beside their own moving ones, so they never seemed hung.
A stuck track was widened only if it had once moved, and these copies were born stuck, when the relay's own track left them.

**Fix** (`stale.go`). Each track is judged for itself. One that stands still with just the velocity of a hung site's track nearby is left out at once.
Any other stuck track is widened if its site's tracks move, and left out after two minutes. A copy that a relay moves on by a varying age is [only widened](T-34-track-that-goes-nowhere.md). The two seeds now read at most 0.85, with no gross error.

**Cost.** None was seen.

**Tests.** `TestATrackerThatHangsInALoopLeavesTheCoastConsistent` and `TestARelaysCopiesOfAHungTrackersTracksAreLeftOut`.

**Attacked** with plain input, and two faults were found. A site that sent noisy positions with exact velocities lost vessels: 27% of the time at 2 m/s and a sigma of 50 m, since one noisy slip passed for two minutes of treading water.
The way lost is now summed over the whole time, and must exceed six sigmas. And a script's track that stated a speed and never moved, beside moving ones, was widened and then left out. That is now done only to a tracker's (`origin.go`).
The test is `TestPlainTracksStayInThePictureAndAreNotWidened`.
