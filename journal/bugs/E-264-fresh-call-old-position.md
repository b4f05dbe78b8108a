# E-264 A beacon's fresh call was given an old position

**Found by** an independent test of the fix for late copies.

**How it showed.** A position stamped 15 minutes ago came between repeats of a fresh one. The next call was listed 1,300 m back.

**Cause.** A beacon's positions were ordered by arrival, and any repeat was given the last.

**Fix.** They are ordered by when they were heard. No call is given a position that was heard after it.

**Test.** `TestABeaconsCallsKeepTheirPositionsBesideOneThatIsStampedAsOld`.

**Cost.** None. An old position with no stamp still passes for a new one.
