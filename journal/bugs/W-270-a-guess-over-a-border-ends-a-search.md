# W-270 A dark boat in the next sector ends a lost ship's alert

**Found by** an independent test of the fix of P-101, which caused it.

**How it showed.** A broadcasting ferry with a note vanishes 3 km from a border. After 323 s a dark boat turns up beyond it, on that course and speed, 100 m from the ferry's reckoned place.
The `lost` alert ends, and the boat gets the note, unconfirmed. On one sector the alert stays open, since only five minutes are bridged so.

**Cause.** `heirsOf` in `sector/border/lost.go` takes such a match for 30 minutes, and `hearOfAlerts` drops `Maybe` from what was found.

**Fix.** A match by motion alone makes an heir for only the five minutes that the watch allows. Later the boat only lists the id in `maybe_was`. It costs nothing.

**Test.** `TestADarkBoatOverTheBorderEndsNoSearchAfterFiveMinutes` compares the alerts and notes of six such ferries with those of one sector.
