# W-803 A tracked ship's cancellation went to a far namesake's call

**Found by** an independent test of the fix of [W-596](W-596.md), which brought part of it.

**How it showed.** A site heard "sinking" with no position, 90 km from the only track with that MMSI. That ship then called "fire" through another site, and cancelled there with no position. "Sinking" was marked as cancelled, and "fire" was not.

**Cause.** Both callers were on one track, and a message went to the oldest.

**Fix.** Among those on a track, a message without a position goes first to one that its site has heard (`findOnTrack`).

**Cost.** None.

**Test.** `TestOfTwoCallersOnATrackACancellationGoesToTheOneThatItsSiteHeard`.
