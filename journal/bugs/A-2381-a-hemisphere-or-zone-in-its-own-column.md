# A-2381: a hemisphere or a time zone in its own column was passed over

**Found** by giving the site agent tables, while testing the fix of E-1109. Release 0.9.0 has it too.

**How it showed.** `0.6,W` under `Longitude,E/W Indicator`, or with no heading over the `W`, put the vessel at 0.6° east. A `Time zone` of `-01:00` left it an hour wrong.

**Cause.** A column whose heading is not understood is left out, even if it changes what a needed one means.

**Fix.** A zone's column is read, unless the time or its heading has a zone. `S` or `W` beside an unsigned position, in a column that is not read, refuses the row and says what to write.
So does a zone that is only a name, such as `CET`.

**Test.** The cases marked A-2381 in `internal/formats/ais/header_test.go`.
