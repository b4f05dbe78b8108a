# E-205 A feed that had never reached the cluster said that nothing was missing

**Found by** an independent test of the clients and connectors.

**How it showed.** No warning came in 15 s, and `missing_regions` was 0.

**Cause.** Scenes began only once the regions had been listed.

**Fix.** They begin at once, with the region `unknown` missing, and come each second.

**Test.** `TestAFeedThatHasNeverReachedANodeWarnsEachSecond`.

**Cost.** None.
