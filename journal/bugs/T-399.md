# T-399 A moored ship's fix that only a radar passes on is soon hidden (open)

**Found by** a developer, while writing the test for [T-341](T-341.md).

**How it showed.** A radar repeats three moored ships' fixes, with a true `seen_ms`. Through `fuse` they are missing from 109 of 115 finals, in the last release too. Without `seen_ms` they are shown. A ship in distress is shown either way.

**Cause.** `logOdds` lowers the existence of any track that radars have only carried on, even a fix whose successor is not yet due.

**To try.** No fix has been tried. `evidenceOf` could leave a transponder's interval out of `reckonedMs`, but must not keep the echoes with an MMSI that a radar has lost.

**Test.** `TestAMooredFixThatARadarPassesOnIsShownUntilTheNextIsDue` is marked as expected to fail.
