# S-102 A second division said that mail was missed

**Found by** an independent test of pictures and sectors.

**How it showed.** With no fault, every final said `missed_ms` for ever.

**Cause.** The newest half dated its parent's mail from the parent's first division.

**Fix.** It dates that from the last.

**Test.** `TestAHalfThatDividesAgainMissesNoMail`. On real nodes no region of five now says so.

**Cost.** None.
