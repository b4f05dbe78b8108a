# T-783 Clutter carries a sunk ship on while its receiver still waits for a fix

**Found by** an independent test of the tracker, through `fuse`. 18c5b366 and f74c4fe4 have it too. It breaks PA8.

**How it shows.** A ship with a fix each 10 s sinks. One short echo of low existence appears on its line 15 s later. That counts as a sighting, and `lost` is about 20 s late, on 9 seeds of 10. With a fix in every scan it is late on 1.

**Cause,** by reading. T-220's guard needs every better source to have ended (`IsLostShip`). A receiver that passes on each message as it comes is allowed a minute.

**An attempt that is not in the code.** `noteSeen` took only fixes for sightings, and set `onClutter`, while all of a ship's other sources were doubted newcomers.
Through `fuse`, `lost` was then late on 0 seeds of 10 with one echo, for 9, and on 4 with ten echoes, for 10. Sixty live ships with rare fixes and broken, doubted echoes raised no `lost` either way.
But `onClutter` also decides which labels are stitched, and would be set on any live ship whose echo is new. That was not judged on random scenes.

**Fixed by [two clocks](../two-clocks.md).** A doubted echo is no sighting of a named ship for its first 30 s. `TestClutterIsNoSightingOfASunkShipWhoseFixesCameSeldom` holds that.
