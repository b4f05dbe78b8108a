# K-22 A flooding site hid calls that only it heard (partly open)

**Found by** a review of the limits on alerts.

**How it showed.** After 28,000 callers from one site, its next MAYDAY got 200 and raised nothing.

**Cause.** A caller for whom there was no room among the conditions was dropped.

**Fix.** It gets its alert, in a room of 4,096 whose oldest is ended. The first 20,000 are never ended so, or a flood would end a true call from before it.
Reports repeat a status every second, so the watch keeps hashes of those that it has raised, for ten minutes and up to about a million. The newest 4,096 such callers' tracks are flagged too.
We did not refuse the calls: the site would have kept the true one until the flood had lapsed.

**Cost.** A flood fills the list of ended alerts, so its own oldest pass into history, and `dropped` counts them. No finite list can avoid that. A quarantined site's calls are still refused, and it is told so.

**Tests.** `TestAFloodOfCallsHidesNoCallerWithoutATrack`, `TestAShipThatOnlyAFloodingSiteHearsIsFlagged`, `TestEachCallerOfAFloodRaisesOneAlertAndEndsNoneFromBefore`.

**Still open.** A review found that the flood itself ends a true call which comes amid it, and then pushes that off the list, though nobody has acknowledged it. `TestACallAmidAFloodStaysListedUntilItIsAcknowledged` is marked as expected to fail.
