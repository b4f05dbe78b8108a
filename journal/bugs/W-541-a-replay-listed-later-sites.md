# W-541 A replay listed sites that were not there at its time

**Found by** an independent check of clients' records.

**How it showed.** `/v1/sites?at_ms=` listed three sites. Once a removed site had been put back and another added, the same request listed five.

**Cause.** The answer began with today's sites, and history could only add to those or change them.

**Fix.** A sector says which of its sites were absent at that time. Where history cannot tell, as in an outage, today's sites are still listed.

**Test.** `TestAReplayListsNoSiteThatWasAddedOrPutBackLater`. On five real nodes the list now stays at three.

**Cost.** One more field between nodes. A replica of an earlier release does not send it, and is believed as before.
