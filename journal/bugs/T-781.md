# T-781 Clutter carries a sunk ship on if its radar was unsure of new ships

**Found by** an independent test of [W-469](W-469-switched-off-under-a-doubting-radar.md)'s fix, through `fuse`. That fix brought it. It breaks PA8.

**How it shows.** A radar's new tracks grow from an existence of 0.36 to 0.99 in 12 s. It has no clutter until a ship sinks, and then some ten short echoes there.
`lost` is 12 to 47 s late on 9 seeds of 10, and 3 raise `ais_off`. In b695ca21 it is late on 1, as it is now if the radar is sure at once.

**Cause.** `modesty` counts only a track's young and unsure seconds, so such a radar passes for one that is never sure. Clutter that has joined the sunk ship then counts as lying on a vessel.

**Fix.** W-469's fix is undone. Counting a track's sure seconds too might have mended this radar, but not one that always gives 0.8, where the same test found 18 late alerts for 8.

**Cost.** W-469 is open again.

**Test.** `TestClutterIsNoSightingOfASunkShipThoughItsRadarWasOnceUnsureOfShips`.
