# S-459 A division that was put off was exported with its first time

**Found by** an independent test of the fix of [S-332](S-332-outage-across-a-division-misses-mail.md), which caused it.

**How it showed.** After an outage across a division, `fuse` of the exported reports and changes differed in 141 finals of 648, none of them flagged.

**Cause.** Only the sector's list of divisions got the new time. Plain `fuse` never lacks mail, and so divided at the act's `effect_ms`. We had compared only with `fuse --mail`.

**Fix.** The act in the sector's changes gets the new time too. `divide` still prints only the first.

**Test.** `TestADivisionWaitsForItsNeighboursMailUnlessThatIsAlwaysSlow`.

**Cost.** That `effect_ms` can change until the division is made.
