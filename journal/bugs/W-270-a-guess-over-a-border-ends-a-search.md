# W-270 A dark boat in the next sector ends a lost ship's alert (open)

**Found by** an independent test of the fix of P-101, which caused it.

**How it showed.** A broadcasting ferry with a note vanishes 3 km from a border. After 323 s a dark boat turns up beyond it, on that course and speed, 100 m from the ferry's reckoned place.
The `lost` alert ends, and the boat gets the note, unconfirmed. On one sector the alert stays open, since only five minutes are bridged so.

**Cause.** `heirsOf` in `sector/border/lost.go` takes such a match for 30 minutes, and `hearOfAlerts` drops `Maybe` from what was found.

**Not tried:** bounding both by `longestShadowMs` when the match is only by motion. `TestADarkBoatOverTheBorderEndsNoSearchAfterFiveMinutes` is marked.
