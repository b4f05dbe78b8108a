# E-156 Refused scans went again one for each round trip

**Found by** an independent test of the clients and connectors.

**How it showed.** At 3 and 4 s, a node that was cut off made 1 to 3 scans late.

**Cause.** A refused scan held the site's one turn for a whole exchange.

**Fix.** From a round trip of 0.5 s, the first two repeats need no turn. An answer of `retry` is packed for a site that packs its scans.

**Test.** `TestACutOffNodeCostsAFarSiteNoScan`; `TestAFarSiteMakesNoStormOfRepeats` guards the other side.

**Cost.** In that test, with 35 s of refusals, a site at 0.6 s makes about 300 attempts in all, where it made 230.
