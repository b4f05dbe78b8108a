# W-806 A quarantined site's "not under command" stays on a ship that radars hold, and hides the true one (open)

**Found by** an independent test of the fix of [W-641](W-641.md), of which it is the rest. b695ca21 has it too.

**How it shows.** The only receiver that hears a ship says wrongly that it is not under command. The site is quarantined, and the warning acknowledged.
Radars keep the track, which still shows that status 150 s later. When a sound receiver then gives it, nothing is raised. Without the radars it is.

**Cause.** A track keeps its last status after the receiver is excluded. `sitesBehind` counts all the track's sites as giving it, also those that give no status.

**Test.** `TestALossOfCommandIsNewsThoughASiteWithNoStatusKeptTheTrack`, which is marked as expected to fail.
