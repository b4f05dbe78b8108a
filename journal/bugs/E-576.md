# E-576 A slow plotter falls far behind, and misses targets' ends (open)

**Found by** an independent test of the feeds, on loopback. f74c4fe4 has it too.

**How it shows.** With 62 dark boats, targets were up to 89 s old when read at 4,800 baud, and 27 s at 14,400. Those readers saw 4 and 8 ends of 12, and neither was dropped.

**Cause,** by reading. `awaitRead` takes a shrunken window for the greatest after 4 s, so a pile that takes longer than that grows (E-204). An end is in one batch only, which a slow reader may skip.

**Still open.** No change was tried, for lack of time. Each reader needs its own list of ends.

**Test.** `TestAReaderThatSkipsABatchStillLearnsThatATrackHasEnded`, which is marked as expected to fail. It does not show the lag.
