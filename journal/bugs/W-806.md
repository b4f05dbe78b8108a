# W-806 A quarantined site's "not under command" stays on a ship that radars hold

**Found by** an independent test of the fix of [W-641](W-641.md), of which it is the rest. b695ca21 has it too.

**How it showed.** The only receiver that heard a ship said wrongly that it was not under command. The site was quarantined, and the warning acknowledged.
Radars kept the track, which still showed that status 150 s later. When a sound receiver then gave it, nothing was raised. Without the radars it was.

**Cause.** A track keeps its last status after the receiver is excluded. `sitesBehind` counted all the track's sites as giving it, also those that give no status.

**Fix.** Only its AIS receivers count. The sound receiver's status now raises a new warning, on one real sector and on two.

**What failed.** Never counting a radar: [W-860](W-860.md).

**What stays.** The track shows the excluded site's status until a receiver gives another, and the first warning stays open meanwhile.
A site of the kind `ais` that holds the ship and gives no status still counts, and so hides the true warning. A track does not say which of its sources gave its status.

**Fix.** [Statuses are read from reports](../statuses.md), which name their site. A track drops the status of a barred site.

**Test.** `TestALossOfCommandIsNewsThoughASiteWithNoStatusKeptTheTrack`, `TestATrackDropsItsStatusOnceTheSiteThatGaveItIsBarred`.
