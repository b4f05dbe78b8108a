# W-860 After a quarantine, a sound site's "not under command" is hidden if either site is a radar

**Found by** an independent test of the fix of [W-806](W-806.md), which brought it back. b695ca21 hid it whatever the sites' kinds ([W-641](W-641.md)).

**How it shows.** A radar that passes on statuses says wrongly that a ship is not under command. It is quarantined, and the warning acknowledged. 17 s later a sound receiver gives that status, and nothing is raised.
The same happens if the receiver is the false one and the radar the sound one. With two receivers a new warning is raised.

**Cause.** `sitesBehind` counts only AIS receivers. So a radar's status has no source to be discredited by, and confirms nothing.

**Fix.** A radar counts if the track has no receiver, unless the status has stood without a break since a receiver gave it.

**Test.** `TestALossOfCommandIsNewsAfterAQuarantineThoughARadarPassesItOn`.
