# H-479 The empty finals of a long outage do not outlast an upgrade (open)

**Found by** a review of the guides. It stood as a cost of [S-35](S-35-finals-of-a-long-silence.md), but C12 says that a final stays as it is.

**How it shows.** In the simulated cluster, all nodes of an empty sector are down for ten minutes. A second in the middle then has its final. After a rolling upgrade the same request gets 404. No vessel or report is lost.

**Cause.** Such a final is made by a replay when it is asked for, and never stored. New rules cannot replay the old ones' time, and serve only what was stored.

**Tried.** No fix has been built. A stretch could store the seconds that its sector passed over, and an empty `stored` final could be made from those.

**Test.** `TestTheEmptyFinalsOfALongOutageOutlastAnUpgrade` is marked as expected to fail.
