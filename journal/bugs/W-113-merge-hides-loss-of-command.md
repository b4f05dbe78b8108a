# W-113 A merge hides a loss of command

**Found by** an independent test of the alerts.

**How it showed.** One of two merged ships ceased to be under command, with no alert.

**Cause.** A merged track had only one side's status.

**Fix.** It shows that status from either side, unless its own calls for help.

**Test.** `TestAMergeHidesNoLossOfCommand`.

**Cost.** The alert names the merged track, whichever side sent the status.
