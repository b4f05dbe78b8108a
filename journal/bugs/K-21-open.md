# K-21 One receiver within its limits overloads its sector (open)

**Found by** the trials of [limits](../limits.md).

**How it shows.** With 84,000 of the 200,000 vessels that a receiver may have, its sector holds 264 MiB of live heap. The aim for one site is 256.

**Cause.** The default must admit a feed of a whole coast, and every site has the same one.

**Tried.** The lower cap of 24,000 hid real vessels.

**Test.** `TestAReceiverWithinItsLimitsGrowsASectorByNoMoreThanTheAim`, marked. It measures memory, and not time.
