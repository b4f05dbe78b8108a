# W-112 After eight texts, a DSC call raises nothing

**Found by** an independent test of the alerts.

**How it showed.** "Sinking" by DSC followed eight acknowledged texts, and raised no alert.

**Cause.** A caller's new words were news only eight times.

**Fix.** [A caller's alert follows from the set of its calls](../sets-of-calls.md). New words are always news.

**Test.** `TestNoNumberOfTextsHidesACall`.

**Cost.** A caller that changes its words each second raises an alert each second.
