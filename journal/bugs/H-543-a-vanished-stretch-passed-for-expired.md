# H-543 A stretch that vanished from a backup was taken for expired

**Found by** an independent test of the administrator's tools, by reading.

**How it showed.** A stretch that the nodes had let expire was deleted from the middle of a backup. `backup` went on succeeding. Only a `verify` of that very time failed.

**Cause.** Seals cannot say whether a backup never had a stretch, because it paused for longer than the retention, or has lost it.

**Fix.** Each run without a flaw notes in `history/SECTOR/unbroken` the span in which it has every stretch. A gap in that span fails the run, until the stretch is put back or the note is removed.
The oldest stretches may still be deleted to make room. The span begins after the last gap that expiry left, so a loss before that gap is not noticed.

**Test.** `TestAStretchThatVanishesFromABackupIsNotTakenForExpired`. On a real node `backup` now fails and names the time.

**Cost.** One small file for each sector, which earlier releases pass over.
