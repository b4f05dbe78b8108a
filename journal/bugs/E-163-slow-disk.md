# E-163 A slow disk cost more scans than a slower one

**Found by** an independent test of the clients and connectors.

**How it showed.** With syncs of 0.9 s, half the seconds had no scan.

**Cause.** The sensor's loop waited up to 2 s for each write.

**Fix.** Scans are stored on other goroutines. 30 seconds of 30 now have one.

**Test.** `TestTheSensorsLoopDoesNotWaitForTheDisk`.

**Cost.** The parts of one second may be stored in any order.
