# W-110 A replay shows zones and notes that nobody had

**Found by** an independent test of the alerts.

**How it showed.** `?at_ms=` gave a deleted zone and a replaced note.

**Cause.** A sector that had been down was believed like the others.

**Fix.** The sector with the newest act at that time decides. An act is listed with its earliest time.

**Test.** `TestAReplayPassesOverASectorThatWasDown`.
