# E-100 Moving vessels were shown at rest

**Found by** an independent test of the inputs.

**How it showed.** Two targets at 15 knots with relative courses were shown at 0 knots.

**Cause.** A missing course left the velocity zero. NOAA's negative courses were dropped.

**Fix.** A TTM or TTD without a course or a speed gets the velocity of its wake, as a TLL does. 409.6 is added to a table's negative course.

**Test.** `TestATargetOfAnyNumberWithNoTrueCourseStillMoves`, `TestATablesWordsAndNegativeCoursesAreRead`.

**Cost.** For its first 10 s such a target still has no velocity, and a wide doubt.

A track of CAT062 without I062/185 had the same fault, and has the same fix: `TestASystemTrackWithoutAVelocityIsNotShownAtRest`.
