# K-57 Pairs that all keep one gap were shown as one (mended for a formation; the rest is flagged)

**Found by** a review of the recorded results.

**How it showed.** Two radars each see one boat of six pairs, 150 m apart.

**Cause.** Six boats and a shifted radar give the same reports, and were taken to be likelier.

**Fix.** No site is moved while it is one's word against another's, and all the vessels that show the shift sail together (`mayBeOneFormation`).

**Cost.** Two radars that really are shifted apart, and share only a convoy, double it. Each track is then `ambiguous`, and its bound holds. They are joined once other traffic shows the shift.

**What failed.** To move no site whenever nothing says which is wrong: two tests of shifted radars fail. To ask every boat to match the others' velocity: young tracks are too noisy, and one look that sees no formation moves the site for good. The scatter of all is used instead.

**A craft that one feed sees beside a vessel.** If its radar missed that vessel, it passed for a double of it, or for a track that had drifted, for good.
It is now shown after 15 s if it lies over 80 m off, or at a squared distance of over 20, unless it had been in that vessel's track for 15 s. At 55 m under sharp radars it was hidden for a third of the time, and now for under 5%.

**What is left.** Pairs with one gap are still joined if they lie at rest, or each pair has its own course. A craft within the radars' noise of a vessel stays hidden. A shifted or noisy radar gives those same reports, and far more often.

**Tests.** `TestPairsThatKeepOneGapAndAreEachSeenByOneRadarAreAllShown`, `TestACraftThatOneRadarSeesClearOfAVesselThatItMissesIsShown` and `alongside_test.go`.
`TestPairsOnOppositeCoursesThatKeepOneGapAreShownOrFlaggedAndBounded` holds what is left. Row 3 of [the scoreboard](../scoreboard.md) holds the rate.
