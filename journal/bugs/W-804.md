# W-804 A far namesake's message with no position goes to a ship that calls only by its status

**Found by** an independent test of the fix of [W-596](W-596.md). b695ca21 has it too.

**How it shows.** A tracked ship says "aground". A site 90 km off hears a namesake with no position. Its cancellation adds "cancelled" to the aground ship's emergency, which stays open.
Its DSC call raises an alert, but on the aground ship, and without `distant`. Only `calls` shows which site heard it, and that it gave no position.

**Cause.** `isOutOfEarshot` goes by messages alone, as only some sectors know a status. The status also sets `HeardNear`, which turns off `distant`.

**What failed.** Measuring from a caller that has only a status. It was tried on top of the third attempt at [W-830](W-830.md), with one other change. One sector and two then listed differently on 9 seeds of 100, where they had on 2.
In most, one ship's calls were split between two alerts.

**Fix.** The alert says that the message may be a namesake's. [A cancellation cancels nothing](../cancellations.md).

**Test.** `TestAFarMessageToAShipThatCallsByItsStatusSaysThatItMayBeANamesakes`.
