# T-64 A faint part of a disputed track can lie far from its vessel (fixed for lone parts)

**How it shows.** `coastpic score --scenario attack-all --seeds 8001` has one gross error, where c3c00e42 had none: a track with `part_of` and an existence of 0.02, 520 m off.

**Tried.** 75193ea3 listed no faint, lone part of a disputed track. That mended this seed, on which it was chosen, but an id then changed without `was` in `TestIDsInAHarbourLastThroughAShortOutage`.
So it is reverted. [parts.md](../parts.md) has the other rules that were tried.

**Fix.** A part that one feed alone reports takes on its whole's doubts. If it is faint or detached, it is also widened by up to 100 m, by the share of the feeds that do not see it.
Seeds 8001, 605 and 1109 then had no gross error.

**Left.** A dragged track can join another vessel's sources and take most of their weight. Seed 1106 has 10 such seconds, and 1102 had 6 in a track that is no part.

**Test.** `TestAFaintPartOfADisputedTrackIsNoGrossError`.
