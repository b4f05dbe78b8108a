# H-479 The empty finals of a long outage did not outlast an upgrade

**Found by** a review of the guides. It stood as a cost of [S-35](S-35-finals-of-a-long-silence.md), but C12 says that a final stays as it is.

**How it showed.** In the simulated cluster, all nodes of an empty sector are down for ten minutes. A second in the middle then has its final. After a rolling upgrade the same request got 404. No vessel or report is lost.

**Cause.** Such a final was made by a replay when it was asked for, and never stored. New rules cannot replay the old ones' time, and serve only what was stored.

**What failed.** We made an empty `stored` final for a second that the log's clock had leapt over, with the `unheard` and `missed_ms` of the next stored final. The marked test passed, and so did four outages of three minutes on two sectors.
But the flag does not follow from that final. In 1 of 12 more scenes, a neighbour was down for 40 s shortly before an outage of 500 s. The outage's finals said `unheard`, and the next did not. So after an upgrade they would have shown an empty sea without the warning.
To add the flags of the last final before the outage would fit all 12. By reading, that still loses a flag which a neighbour's last notices bring, since only the skipped finals carry it.

We undid it: a 404 is better than a final that is surer than it was.

**Fix.** The sector already works out one `unheard` and one `missed_ms` for all the skipped seconds, as it settles the final that follows them. That final's stored picture now has them, and the span, as `silence`. History makes each empty final from that.

**Cost.** One optional field in a stretch's list of pictures, once for each long outage. Earlier releases pass over it.

**What no fix can reach.** Earlier releases did not store the flags, so their outages still get 404 after an upgrade, this one included.

**Two outages in a row.** If the next final still waited for mail when a second long outage came, the first's finals got 404, even before an upgrade. The sector remembered only one silence.
We meant to store it with every neighbour `unheard`. To keep a list of them was as short, and gives the true flags: `TestTheEmptyFinalsOfTwoOutagesInARowOutlastAnUpgrade`.

**Tests.** `TestTheEmptyFinalsOfALongOutageOutlastAnUpgrade`, and `TestTheEmptyFinalsOfALongOutageKeepTheirWarningsAcrossAnUpgrade` for the scene that undid the first attempt.
On three real nodes, after an outage of 100 s and a rolling upgrade, a second that got 404 with b695ca21 now has its final.
