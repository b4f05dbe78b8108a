# S-38 A site that was put while its sector was down got a second home

**Found by** the tester of the core.

**How it showed.** A site had been added at run time. While its sector had no majority, it was moved through a node that had just started, and another sector took it in.
Both then judged its reports: repeats were `invalid`, and its vessels in the first one's waters were accepted and never shown.

**Cause.** A node that has heard nothing from a sector goes by its coast file, and took the site for a new one.

**Fix.** Before a node acts on a site that it does not know, it logs a tick in every sector, and waits for their lists of sites up to that.

**Cost.** A new site cannot be added while any sector is down, and takes up to a second longer. The news of sites has a new field. Two requests at the same instant, for one new site in two sectors, are still not kept apart.

**Test.** `TestASiteGetsNoSecondHomeWhileItsSectorIsDown`. It failed first.
