# T-783 Clutter carries a sunk ship on while its receiver still waits for a fix (open)

**Found by** an independent test of the tracker, through `fuse`. 18c5b366 and f74c4fe4 have it too. It breaks PA8.

**How it shows.** A ship with a fix each 10 s sinks. One short echo of low existence appears on its line 15 s later. That counts as a sighting, and `lost` is about 20 s late, on 9 seeds of 10. With a fix in every scan it is late on 1.

**Cause,** by reading. T-220's guard needs every better source to have ended (`IsLostShip`). A receiver that passes on each message as it comes is allowed a minute.

**Test.** `TestClutterIsNoSightingOfASunkShipWhoseFixesCameSeldom` is marked as expected to fail.
