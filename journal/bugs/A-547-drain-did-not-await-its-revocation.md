# A-547 `drain` ended before the other nodes had its revocation

**Found by** an independent test of the administrator's tools, by reading.

**How it showed.** In the simulated cluster, `drain` was done while a node behind a link of 100 ms had not saved the revocation.

**Cause.** It waited only for the directory's majority, where `revoke` waits for every node in reach, and for most nodes of each sector.

**Fix.** It waits as `revoke` does, for up to 10 s.

**Test.** `TestADrainEndsOnlyOnceEveryNodeInReachHasSavedItsRevocations`.

**Cost.** A drain of a real node took 5 s, where it took 3. While a sector has no majority it now fails, and must be run again.
