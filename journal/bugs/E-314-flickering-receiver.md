# E-314 A receiver that flickered as it failed silenced a fixed radar

**Found by** an independent test of the fix of E-263, which caused it.

**How it showed.** After a bad fix, none, a second bad one and then none, the site stayed `silent`. It now stays `ok`.

**Cause.** A claim of motion was erased when it lapsed, and so could be let lapse only once.

**Fix.** A claim keeps its evidence until a fix denies it. It is sure after ten fixes, or two that are 30 s apart. Until then it does not count while the receiver has failed. A doubtful speed that came with a position is forgotten when the fix is lost, since the next position will show any real motion.

**Test.** `TestAFlickeringReceiverSilencesOnlyARadarThatMoves` (40 of 200 seeds failed).

**Cost.** None found. Two positions that are over 100 m off and 30 s apart, with no good one since, still silence the radar: a moved one says the same.
