# T-399 A moored ship's fix that only a radar passes on is soon hidden

**Found by** a developer, while writing the test for [T-341](T-341.md).

**How it showed.** A radar repeats three moored ships' fixes, with a true `seen_ms`. Through `fuse` they are missing from 109 of 115 finals, in the last release too. Without `seen_ms` they are shown. A ship in distress is shown either way.

**Cause.** `logOdds` lowers the existence of any track that radars have only carried on, even a fix whose successor is not yet due.

**Fix** and cost are [T-343](T-343-moored-ship-from-a-radar-site.md)'s.

**Test.** `TestAMooredFixThatARadarPassesOnIsShownUntilTheNextIsDue`.
