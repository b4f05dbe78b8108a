# A-107 Names steered a terminal or a spreadsheet

**Found by** an independent test of access.

**Cause.** They were printed raw.

**Fix.** They are cleaned. An earlier export with such a formula now differs in `tracks.csv`.

**Test.** `TestANameIsNoFormulaWhateverDividesTheCells`.
