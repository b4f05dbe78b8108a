# W-45 A ship that sank or switched off raised no alert, if it was its receiver's last in the sector

**Found by** the tester of the clients.

**How it showed.** A ship lay 4 km inside one sector, and its receiver stood in the next. When it vanished or stopped broadcasting, no alert came, in 6 runs of 6.

**Cause.** A sector heard of a neighbour's site only by its reports. When those stopped, it took the site for failed, and a failed site's silence says nothing.

**Fix.** Every 4 s a site's home sends a letter, even with no reports, to each sector in the site's range.

**Cost.** Those letters, on a coast of several sectors.

**Test.** `TestAShipIsMissedThoughItWasItsReceiversLastInTheSector`. It failed first.

**Attacked.** The first fix did nothing on a real cluster: the courier's sack dropped a letter with no reports. The test's mail now goes through the sack too.
