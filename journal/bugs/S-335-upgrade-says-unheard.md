# S-335 A rolling upgrade over slow links can say `unheard` for 8 s (partly open)

**Found by** our own run of upgrades on five simulated nodes, from about 140 ms of delay. It is what the fix of S-331 left.

**Cause.** The last final of the old rules can wait only until its stretch ends, 0.9 s after the tick that completes its neighbour's letters.
That watermark came too late, since the one courier learns of the tick a round trip later, and first awaits the answer to its last parcel.

**Fix.** While a sector is being upgraded, every current replica of its neighbours sends that one watermark at once (`carryBeforeRulesEnd`).

**Test.** `TestARollingUpgradeOverSlowLinksLeavesNoSectorUnheard`. At 180 ms, 4 upgrades of 6 said `unheard` before, and none of 24 after.

**Cost.** During an upgrade, each replica sends each sector one more parcel in 15 s. It helps only where the nodes already run this release.

**Still open** on slower links, where a commit and the way to the neighbour alone take 0.9 s. `TestARollingUpgradeOverVerySlowLinksLeavesNoSectorUnheard` is marked.
To hold the next stretch's records back would make timely reports late. To let the old rules read on past their end would change every replay too. Neither was built.
