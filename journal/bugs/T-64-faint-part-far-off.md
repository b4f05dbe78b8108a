# T-64 A faint part of a disputed track can lie far from its vessel (open)

**How it shows.** `coastpic score --scenario attack-all --seeds 8001` has one gross error, where c3c00e42 had none: a track with `part_of` and an existence of 0.02, 520 m off.

**Tried.** 75193ea3 listed no faint, lone part of a disputed track. That mended this seed, on which it was chosen, but an id then changed without `was` in `TestIDsInAHarbourLastThroughAShortOutage`.
So it is reverted. [parts.md](../parts.md) has the other rules that were tried.

**Test.** `TestAFaintPartOfADisputedTrackIsNoGrossError` is marked as expected to fail.
