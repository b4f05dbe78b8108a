# E-203 A quiet site and a feed stayed at a node that could not reach their sector

**Found by** an independent test of the clients and connectors.

**How it showed.** For 40 s of 40, a working radar was `silent`, and a feed lacked a region.

**Cause.** An empty scan got 200 though it was not logged. A stream said nothing of a region that was dead as it began.

**Fix.** The scan gets 503. A stream has the header `Missing-Regions`, and the Go client asks another node for those every 3 s, and moves if it has any.

**Test.** `TestAnEmptyScanThatIsNotLoggedSendsItsSiteToAnotherNode`, `TestAStreamNamesTheRegionsThatItsNodeLacks`, `TestAReaderLeavesANodeThatLacksARegionOnlyIfAnotherHasIt`.

**Cost.** One request every 3 s for such a reader. The browser console does not use the header.
