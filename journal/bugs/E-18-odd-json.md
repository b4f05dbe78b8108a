# E-18 Three odd scans in JSON got the wrong verdicts

**How it showed.** Two labels with lone surrogates became one. A sound report got a 400 beside 257 without labels. A refusal for
overload listed a nested field's label.

**Cause.** The reader mended lone surrogates. The skim searched for the word "label" at any depth.

**Fix.** Such a label is invalid. The skim counts reports and finds their labels by the scan's structure, so each is paid for, labelled
or not.

**Cost.** One more pass over the bytes of each scan in JSON.

**Test.** `TestTwoLabelsAreNeverMadeOne`, `TestBadReportsInJSONSpoilNoOthers`, `TestARefusalForOverloadListsTheScansOwnReports` and
`TestASkimGoesByTheStructureOfAScan`. `FuzzSkim` holds the count against the reader's.

**Attacked.** Scans with `tracks` twice, missing, or not a list were refused as a whole. With other values among the reports, or a label twice, the skim and the reader counted the same.
