# W-573 Two sectors' alerts of one safety text had one id

**Found by** an independent test of calls for help.

**How it showed.** The console kept only the one without a position.

**Cause.** Only a caller's alert had its sector in its id.

**Fix.** So has a safety text's.

**Cost.** None. It is still listed once for each sector that accepts it, and gets a track's position only from that sector.

**Test.** `TestTwoSectorsAlertsOfOneSafetyTextHaveTwoIDs`.
