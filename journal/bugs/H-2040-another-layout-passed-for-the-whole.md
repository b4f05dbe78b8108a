# H-2040 During a change of regions, nodes gave part of the coast as the whole (fixed)

**Found by** an independent trial that put in a lower `sites_per_region` one node at a time, on five nodes with two sectors.

**How it showed.** Ready nodes and gateways gave 6 or 8 of 12 vessels, with 200 and no warning, in pictures, streams, searches, exports and signed evidence.

**Cause.** A region was asked for by number or name, and answered by the other node's layout. Only writes compared the rules.

**Fix.** Announcements and questions name their layout, and a request about a region is passed on only to a node with the same. A sector under another layout is out of reach, which readers are told. Alerts do not depend on regions, and are still passed on.

**Cost.** Until it is restarted, a node with the old coast file answers 503 for sectors that have the new.

**Test.** `TestANodeWithAnotherLayoutGivesNoPartOfARegionAsTheWhole`.
