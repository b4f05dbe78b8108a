# E-760 A track that passed through the NMEA feed came out too sharp

**Found by** an independent test of the clients and connectors. It is the rest of [E-717](E-717.md).

**How it showed.** A radar agent that read the feed's TLL took a dark boat's sigma from 442 to 85 m on no new evidence. A ship that only the feed's AIS had got 15 m, whatever the picture knew. One that had once been aground or not under command looped as in E-717 for good.

**Cause.** No standard sentence has a field for an uncertainty, so the agent supplied a sensor's.

**Fix.** A proprietary sentence, `$PCPCU`, goes before each position. The agent adds twice its covariance of position, and four times its variance of velocity. A ship is hearsay again a minute after its alarm ends.

**What failed.** Twice the velocity's variance was too little on seed 105 of the random test. An AIS fix that is over 5 s old is timed by its arrival, so the velocity's error counts in the position too.

**Rejected,** on reading the code.
- To take a TLL for hearsay. The tracker does not call such a track `dark`, and leaves it unread beside any report that fits, which for a vague one is any neighbour.
- To take a ship in distress for hearsay. Its status would go unread while our radars hold it.
- To say when the broadcast was last heard, which would end [E-796](E-796.md). A picture does not say that.

**Cost.** One more sentence for each target in each second. A returned sigma is at least 1.4 times the picture's.

**What is left.** While its status is an alarm, a returned ship still counts as broadcasting. An older feed, or a multiplexer that drops the sentence, gives the old result.

**Tests.** `TestNoTrackIsSharperForHavingPassedThroughAFeed`, on 1,000 random tracks in three formats, and `TestANeighboursShipIsHearsayAgainAMinuteAfterItsAlarm`.
