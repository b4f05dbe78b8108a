# T-64 A faint part of a disputed track can lie far from its vessel (fixed)

**How it shows.** `coastpic score --scenario attack-all --seeds 8001` has one gross error, where c3c00e42 had none: a track with `part_of` and an existence of 0.02, 520 m off.

**Tried.** 75193ea3 listed no faint, lone part of a disputed track. That mended this seed, on which it was chosen, but an id then changed without `was` in `TestIDsInAHarbourLastThroughAShortOutage`.
So it is reverted. [parts.md](../parts.md) has the other rules that were tried.

**Fix.** A part that one feed alone reports takes on its whole's doubts. If it is faint or detached, it is also widened by up to 100 m, by the share of the feeds that do not see it.
Seeds 8001, 605 and 1109 then had no gross error.

**The rest.** A dragged track could join another vessel's sources and take most of their weight: 9 gross errors on seed 1106, and 5 on 1102.
It now [remembers the vessel that it left](../false-broadcasts.md#a-dragged-track-that-reaches-another-vessel), and gets no weight. Nor do the new tracks of a site that drags several.

**Tests.** `TestAFaintPartOfADisputedTrackIsNoGrossError`, `TestADraggedTrackAmongAnotherVesselsSourcesIsNoGrossError`, `TestADraggedTrackThatIsStartedAgainIsNoGrossError`, and `seduction_test.go`.

**It came back once.** 065e274a took a track for measured if its velocity held and its ellipse grew by under 2% a second, as a steady ship's does when it leaves its radar.
A coasting track with a diagonal covariance passed too, and seed 1208 had 15 gross errors. The growth must now fit the ship's speed and its range from the site.
