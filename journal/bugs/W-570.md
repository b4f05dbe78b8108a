# W-570 A message without a position went to a far namesake's alert

**Found by** an independent test of calls for help.

**How it showed.** Two beacons with one MMSI lay 84 km apart. The eastern one cancelled, and the western one's alert said so. A MAYDAY text went the same way.

**Cause.** Such a message went to the oldest caller with its MMSI, or to the only one with a track, wherever it was heard.

**Fix.** It goes to a caller within its site's reach, if there is one, and first to one that this site has heard (`findInReach`).

**Cost.** None. If one site hears both, nothing in the message tells which sent it, and it still goes to the oldest.

**Test.** `TestAMessageWithNoPositionGoesToTheNamesakeThatItsSiteCanHear`.
