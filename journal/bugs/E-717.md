# E-717 Our own feed, returned, broadcast for a ship that had switched off

**Found by** an independent test of the clients and connectors.

**How it showed.** An agent read the NMEA feed as a site. A ship switched its AIS off, and one far radar kept it. It was never `dark`, raised no `ais_off`, and was 268 m off at a sigma of 21 m.

**Cause.** Each of the radar's looks made the feed send a new fix. The agent took that for a transponder's, at 15 m.

**Fix.** A message 1 with "do not repeat" and no state of a radio is a picture's, and gets a `via-ais:` label. The tracker reads those only while nothing else has the ship. On real nodes the loop now ends as its control does: `ais_off` at 120 s, and 277 m off at a sigma of 468.
A status that may be an alarm keeps the plain label, since hearsay can be left unread.

**Rejected,** on reading the code.
- Send only the ship's own fixes. A picture does not say when each source last measured.
- Send a fix only while the picture is sharp. The loop keeps it sharp.
- Widen it to 150 m. It would then be taken for any dark vessel within 600 m that moves alike, and left out.

**Cost.** A true neighbour's NMEA feed no longer names a vessel that only our radars have, and K-18 now applies to it. It brought [E-790](E-790.md), [E-795](E-795.md) and [E-796](E-796.md). [E-760](E-760.md) is what is left.

**Test.** `TestAReturnedFeedDoesNotBroadcastForAShipThatHasSwitchedOff` and `TestOnlyAFusedPicturesPositionIsHearsay`. The tests and the trial that play a transponder with our writer now give it a radio's state.
