# W-5 A confirmed merge or split lapsed in silence

**How it showed.** Merges and splits were void after an upgrade, a skip or a silence, and across a border. A split of a merged track did nothing, and a second split cancelled the first.

**Cause.** A ruling named the very strand that had held the operator's report, and a new strand begins later. A source could be on one side of one split. A merge beat any split.

**Fix.** The sector follows each ruled label's reports in its finals, and keeps the newest that is surely of the same vessel (`sector/ruled_labels.go`). A report is so if it has the same MMSI,
or lies where the last one leads, or after a gap still sails within 500 m of the other part. The fusion finds the strand by that report, so a label that has gone to another vessel is left alone.
A source now has a side of each split, and a merge gives way to a newer split.

**Cost.** New fields in the handover. A first version's ruling is carried on if its handover shows the labels as it had ruled.
Two labels without an MMSI that are more than 500 m apart lose their ruling in a sector that has not heard them for 3 minutes, since nothing then tells them from labels that were used again.

**Tests.** Those in `internal/sector/rulings_test.go`, and `TestMergesSplitsAndUndosOutlastFaultsAndAnUpgrade`.

**Attacked.** Merges, splits and their undos held through the seeded storms. Labels that were used again nearby took a merge with them ([W-25](W-25-ruling-passes-to-a-neighbour.md)), and later rulings pushed out one that was in use ([W-26](W-26-ruling-pushed-out.md)).
