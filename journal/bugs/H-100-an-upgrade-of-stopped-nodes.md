# H-100 An upgrade of stopped nodes lost acknowledged alerts

**Found by** an independent test of history.

**Cause.** New rules began from a snapshot older than what was served, as in W-70.

**Fix.** They are announced only after a round has ended since the old rules ran. That adds up to about 5 s of outage, or 10 s if a stretch ends first.

**Test.** `TestNewRulesRedoNoStepAfterAStopThatEndsEarlyInAStretch`.
