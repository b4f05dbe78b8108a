# W-121 Two fleets share one alert, in empty water

**Found by** an independent test of the alerts.

**How it showed.** A crowd parted, and its alert lay between the halves.

**Cause.** Both halves kept its name.

**Fix.** A name goes to one group in each step.

**Test.** `TestEachPartOfACrowdThatPartsHasAnAlertWhereItIs`.
