# S-103 A change of a site did not hold in the next sector

**Found by** an independent test of pictures and sectors.

**How it showed.** An anchored ship there kept a sigma of 50 m, though its only site's `min_sigma_m` was 300.

**Cause.** A guest's description came only with its reports.

**Fix.** Standings carry a changed site's descriptions, each with its second of effect. One that comes too late sets `missed_ms`.

**Test.** `TestAChangeOfASiteHoldsInTheNextSectorFromItsSecond`.

**Cost.** Each changed site is mailed every 5 s.
