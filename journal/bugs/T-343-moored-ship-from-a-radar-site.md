# T-343 A moored ship that only a radar site passes on is hidden between its fixes (open)

**Found by** an independent test of the fusion, through `fuse` on 3 seeds of 3, and on a running node. 20d1e383 has it too. It breaks PP8 and PB15.

**How it shows.** A site of kind `radar` hears a moored ship each three minutes, and reports that fix each second, carried on. Every report is accepted. The ship is shown for 16 s, and is then missing from 101 of 114 finals, with no alert. `seen_ms` makes no difference.

**Likely cause,** not traced. `isBroadcast` needs a site of kind `ais`, so the fix counts as an echo that is only reckoned on.

**Fix.** None has been tried, for lack of time.

**Test.** `TestAMooredShipThatOnlyARadarSitePassesOnIsShownBetweenItsFixes` is expected to fail. The ship is missing for 98 s of 110 on all six seeds. It passes if an `ais` site sends the same reports.
