# S-335 A rolling upgrade over slow links can say `unheard` for 8 s (open)

**Found by** our own run of upgrades on five simulated nodes, from about 140 ms of delay. It is what the fix of S-331 left.

**Cause.** A final that still waits as the rules end goes without its neighbour's watermark. The next finals then say `unheard`, though nothing was missed.

**Tried.** S-331's last parcel delivers the letters, and does not prevent this. There was no time to try more.

**Test.** `TestARollingUpgradeOverSlowLinksLeavesNoSectorUnheard`, marked. At 180 ms, 6 upgrades of 10 showed it, so it makes six.
