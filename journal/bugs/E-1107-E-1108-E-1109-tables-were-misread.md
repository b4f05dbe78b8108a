# E-1107, E-1108, E-1109 Ordinary tables were misread or refused (fixed)

**Found by** giving a running agent tables as providers and databases write them.

**How it showed.** `Time (UTC+2)` was read as UTC, `Speed (knots)` and `E/W` were dropped unsaid, and `Timestamp` beat `Position Time`. The word `None` in a heading's cell cost the row. Four common forms of time were refused, with the advice to put the year first.

**Cause.** A heading was reduced to its letters, and looked up whole. Any cell that was no number failed its row. Times had five fixed layouts.

**Fix.** `ais/header.go` uses a column only if it understands all of its heading: name, unit and zone. A table that then lacks a needed column is refused with the headings that were not understood, and the agent logs which columns it reads.
A cell that is not needed is unknown if it cannot be read, and is counted. `fix/written_time.go` reads the parts of a time, whatever parts them.

**A test changed.** `TestAWrongRowIsRefusedWithItsCause` asked that a speed of `x` spoil its row. It now asks that of a longitude.

**Left.** A row that says "aground" and has no position is logged as refused, and raises no call.

**Tests.** `TestAHeadingsUnitAndZoneAreHeeded`, `TestWhatAHeadingLeavesInDoubtIsRefusedByName`, `TestACellThatIsNotNeededSpoilsNoRow` and `TestATimeWithTheYearFirstIsReadWhateverPartsIt`.
