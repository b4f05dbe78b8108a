# E-623 A site's backlog turns cancelled calls into false emergencies (open)

**Found by** an independent test with real agents and a node. c6dd09d8 does not have it. By reading, W-486's fix brought it.

**How it showed.** An agent heard 150 ships call, repeat and cancel while its link was down for 20 s. Of the 72 that last cancelled, 6 to 14 got an alert that a call came after that. One ship alone did not.

**Likely cause,** not traced. The backlog's scans arrive out of order, and `isOutOfOrder` doubts a call even if its cancellation is from the same site.

**Why that fix stays.** Without it a renewed call can be hidden, which is worse. No repair was tried, for lack of time.

**Test.** `TestASitesOwnCancellationHoldsThoughItsBacklogBringsARepeatLate` has that order, and is marked as expected to fail.
