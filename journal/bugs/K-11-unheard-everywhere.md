# K-11 Missed mail made every near sector say `unheard` for 451 s (partly open)

**Found by** a fault run that struck single sectors: 657 finals of 687.

**Cause.** A missed notice, and a neighbour's word that it had missed something, counted like a missed report.

**Fix.** Only a missed report or standing keeps `unheard` for 451 s, and only in the sector that missed it. Notices repeat what holds, so the others can hide no vessel after 8 s. They still give `missed_ms`. It costs one number for each neighbour.

**Test.** `TestASectorThatMissedNoReportSoonHearsAllAgain`. `TestLateMailLeavesFinalsUnheardOnlyIfItCanHaveChangedThem` demanded `unheard` 30 s after a late notice. It now demands `missed_ms` without it.

**Left.** The sector that did miss reports says so even when newer ones have replaced them all. To end that sooner it would have to keep each missed label, and it never sees those of mail that was given up.
`TestUnheardEndsOnceNewerReportsHaveReplacedTheMissedOnes` is marked. That finals differ for good [cannot be mended](../waiting-for-mail.md).
