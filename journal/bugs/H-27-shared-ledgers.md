# H-27 After a division, a stretch could fail to close

**How it showed.** Once, during divisions with kills: "closing a stretch: remove …ledger: no such file". The writer tried again after a second, and nothing was lost.

**Cause.** Both halves of a divided sector delete the old ledgers that they share, and they close their stretches at the same moment. The slower found a file gone.

**Fix.** A ledger that is already gone counts as deleted.

**Cost.** None.

**Test.** `TestBothHalvesOfASectorMayRemoveItsLedgersAtOnce`.
