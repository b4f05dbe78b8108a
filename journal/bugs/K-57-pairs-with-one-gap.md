# K-57 Pairs that all keep one gap are shown as one (open)

**Found by** a review of the recorded results.

**How it showed.** Two radars each see one boat of six pairs, 150 m apart.

**Cause.** Six boats and a shifted radar give the same reports, and are taken to be likelier.

**Tried.** To move no site while nothing says which of two is wrong. All twelve boats are then shown. But two radars that really are shifted apart double their vessels, with no `disputed`, and two tests of that fail.
To count vessels in formation for nothing changed nothing.

**A craft that one feed sees beside a vessel (mended if it lies clear).** If its radar missed that vessel, it passed for a double of it, or for a track that had drifted, for good.
It is now shown after 15 s if it lies over 80 m off, unless it had been in that vessel's track for 15 s. `TestACraftThatOneRadarSeesClearOfAVesselThatItMissesIsShown` holds that.

**Test.** `TestPairsThatKeepOneGapAndAreEachSeenByOneRadarAreAllShown` is marked as expected to fail.
