# W-870 After a radar's gap, a discredited "not under command" is raised anew, and the true one is not

**Found by** an independent test of the fix of [W-860](W-860.md), which brought the false warning. b695ca21 hid the true one too.

**How it shows.** A receiver gives a false status, and is quarantined. The radar loses the ship for 25 or 40 s, and regains it, which raises a new warning. Once that is acknowledged, a sound receiver's status raises nothing.

**Cause,** by reading. The track keeps the old status through its absence, so the radar passes for having given it.

**Why it stays.** A track does not say which source gave its status, and [W-806](W-806.md) and W-860 each guess at that. Another guess would be a third special case. The fix is kept, since without it a radar's true status raises nothing at all.

**Fix.** [Statuses are read from reports](../statuses.md), which name their site.

**Test.** `TestARadarThatRegainsAShipDoesNotVouchForItsLossOfCommand`.
