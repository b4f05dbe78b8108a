# K-11 Missed mail makes every near sector say `unheard` for 451 s (open)

**Found by** a fault run that struck single sectors: 657 finals of 687.

**Cause.** A missed notice, and a neighbour's word that it has missed something, count like a missed report. That counts for as long as any report is remembered.

**Tried, and undone.** Only a missed report or standing kept `unheard` for 451 s, and only in the sector that missed it. The others gave `missed_ms` alone after 8 s.
`TestEveryFinalThatAnOutageOfOneSectorChangesSaysUnheard` then failed: five finals differed from `fuse` without `unheard`. So that flag is not needless, and to drop it would only weaken it.
It also gained little: with it, 1,413 finals of 1,525 said `unheard` on real nodes whose sectors were struck in turn.

**Considered.** To end it once newer reports have replaced the missed ones, a sector would have to keep each missed label. It never sees those of mail that was given up.
That finals differ for good [cannot be mended](../waiting-for-mail.md).

**Test.** `TestUnheardEndsOnceNewerReportsHaveReplacedTheMissedOnes`, marked.
