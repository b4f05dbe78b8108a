# H-479 The empty finals of a long outage do not outlast an upgrade (open)

**Found by** a review of the guides. It stood as a cost of [S-35](S-35-finals-of-a-long-silence.md), but C12 says that a final stays as it is.

**How it shows.** In the simulated cluster, all nodes of an empty sector are down for ten minutes. A second in the middle then has its final. After a rolling upgrade the same request gets 404. No vessel or report is lost.

**Cause.** Such a final is made by a replay when it is asked for, and never stored. New rules cannot replay the old ones' time, and serve only what was stored.

**Tried.** We made an empty `stored` final for a second that the log's clock had leapt over, with the `unheard` and `missed_ms` of the next stored final. The marked test passed, and so did four outages of three minutes on two sectors.
But the flag does not follow from that final. In 1 of 12 more scenes, a neighbour was down for 40 s shortly before an outage of 500 s. The outage's finals said `unheard`, and the next did not. So after an upgrade they would have shown an empty sea without the warning.
To add the flags of the last final before the outage would fit all 12. By reading, that still loses a flag which a neighbour's last notices bring, since only the skipped finals carry it.

We undid it: a 404 is better than a final that is surer than it was. An exact fix must store the skipped seconds with their flags, which is a change of format, and cannot help history that is already written.

**Test.** `TestTheEmptyFinalsOfALongOutageOutlastAnUpgrade` is marked as expected to fail.
