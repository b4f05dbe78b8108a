# S-723 A rolling upgrade in which the last old node dies misses mail (open)

**Found by** an independent test of the operator's tools.

**How it shows.** Two sectors on three nodes, of which one already waits with new rules. 10 or 12 s into a stretch, a second is restarted with them just as the third dies. Every later final then says `missed_ms`: 6 runs of 6. It did not show in the first 8 s of a stretch, nor if the third node lives, the rules stay the same, or all three are stopped together.

**Cause.** Not traced. It may be near [H-223](H-223-sectors-that-upgraded-apart-missed-mail.md) and [S-331](S-331-last-mail-of-old-rules.md).

**No fix was tried.**

**Test.** `TestARollingUpgradeMissesNoMailThoughTheLastOldNodeDies` is marked as expected to fail.
