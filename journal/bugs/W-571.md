# W-571 A safety text's alert lost its position to a repeat

**Found by** an independent test of calls for help.

**How it showed.** A second site heard the text without its sender's position, and the alert moved 48 km, to that site. A namesake's text with the same words moved it too, and raised nothing.

**Cause.** The alert was known by its MMSI and words, and described from the last copy alone.

**Fix.** A copy without a position only keeps the alert open. One from further than its sender can have sailed raises its own (`senderAmong`).

**Cost.** None. Beyond eight senders of one text with one MMSI, the rest share the first's alert.

**Test.** `TestASafetyTextKeepsItsPlaceThoughAnotherSiteOrANamesakeRepeatsIt`.
