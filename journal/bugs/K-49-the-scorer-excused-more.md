# K-49 The scorer excused more lies than it had (now an error rate)

**Found by** a review of changed tests.

**How it showed.** `patchy-spoofers` 605 read 0.56, and 1.26 by the earlier rule. Tracks with `part_of` were no doubles.

**Fix.** The strict forms are printed beside the others: `aneesStrict`, `grossStrict` and `dblStrict`. They have no limits.

**What is left.** By the strict rule that coast has an ANEES of 1.26 and 3 gross errors, and 3.36 and 8 in the finals. Those seconds are of lies that the other rule calls undetectable. No fix of the tracker was tried.

**Test.** `TestAnHonestTracksBadLuckDoesNotEndAnExcuse` holds both rules. Row 5 of [the scoreboard](../scoreboard.md) holds the rate.
