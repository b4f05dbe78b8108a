# T-344 An honest boat that leaves its mooring slowly is called a spoofer (open)

**Found by** an independent test of the fusion, through `fuse` on 3 seeds of 3, and on a running node. 20d1e383 has it too. It breaks PF14 and PB15.

**How it shows.** A class B boat sends each three minutes, as it should at under two knots. Just after a fix it moves off at 0.9 m/s, under one exact radar. It is `disputed` for 80 to 100 s, with a `spoof` alert. Through `fuse`, on two seeds, its MMSI also passes to a new id. Nothing shows at 0.6 m/s.

**Likely cause,** not traced. The old fix at rest counts as a broadcast that has left its echo by 80 m, though nothing has been sent since.

**Fix.** None has been tried, for lack of time.

**Test.** `TestABoatThatCreepsOffItsMooringBetweenTwoFixesIsNotDisputed` is expected to fail. The dispute lasts 66 to 118 s on six seeds. It passes with a fix each 30 s. It checks neither the alert nor the id.
