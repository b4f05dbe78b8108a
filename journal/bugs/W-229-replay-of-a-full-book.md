# W-229 Once the book was full, a replay lacked unacknowledged emergencies

**Found by** an independent test of calls for help on real nodes.

**How it showed.** Consoles had 12,000 alerts. `?at_ms=` gave 8,192 of them, with no `complete_from_ms`.

**Cause.** The book counted a dropped alert as lost only up to its end. One that nobody had acknowledged was listed until it was dropped.

**Fix.** The book notes that time too, in `UnlistedMs`. An earlier moment is read from history.

**Test.** `TestAReplayListsAlertsThatTheBookHasDroppedSince`.

**Cost.** As for [W-226](W-226-replay-lacks-later-calls.md).
