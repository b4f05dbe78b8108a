# W-101 A tanker runs down a stopped ship, with no alert

**Found by** an independent test of the alerts.

**How it showed.** At 7.2 knots in open water, nothing was raised.

**Cause.** Any stopped vessel counted as a berth.

**Fix.** Only a tender or a vessel that is slowing is spared. A moored vessel excuses only a pass that is clear of it.

**Test.** `TestAShipThatRunsDownALoneStoppedOneRaisesAnAlert`.
