# S-981 The finals of an outage said `unheard` for a lack that had ended (fixed)

**How it showed.** `TestEveryFinalOfABlackoutIsGivenAmongFarSectors` failed in CI, and then in 2 of about 250 repeats. 42 empty finals of one sector differed from their recomputation, in `unheard` alone.

**Cause.** The sector cut its first final a tenth of a second before a far sector's first watermark came, and so said `unheard` for eight seconds more. The power failed in the last of those.
The sector had no reports, and passed over the outage. All the seconds of such a silence say what its first would, while a recomputation that cuts each of them lets the word end. It erred on the cautious side.

**Fix.** No silence begins until such a lack has ended, which takes at most eight finals.

A second reader found two holes in the first form of that. It took a lack for ongoing if the watermark that ended it was the last record before the outage.
And a sector that was opened at the lack's last final could pass over seconds that the others had cut. Both are mended and tested. The CI's test then passed 300 times running, before those two changes.

**What is left.** The 451 s for which missed mail is told can still end within a silence, whose later finals then say `unheard` needlessly.

**Test.** `TestTheFinalsOfAnOutageDoNotKeepALackThatEndsWithinIt`, which failed every time before.
