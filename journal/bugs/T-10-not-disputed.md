# T-10 Sources that disagreed were not `disputed`

**How it showed.** When every fix in a strait drifted 300 m, 1 to 7% were flagged. Two radars that contradicted each other on every vessel gave no flag. Nor did a 200 m ship that three radars never saw.

**Cause.** The audit inflated the sites until they fitted, and then they never disagreed. Only dark tracks could be unseen, and an unseen broadcast soon taught the radars that they were blind there.

**Fix.** A discredited broadcast over 100 m from its echo is disputed. So is a vessel on which two feeds, inflated on each other's word, disagree by what they themselves claim.
That still holds once the slip has shown which of the two is wrong. Until it did, only 55 to 70% of pulled vessels were flagged on most seeds of `attack-pair`.
A broadcast under way can be unseen too, and it then teaches the radars' fields of view ten times more slowly. A far-inflated fix is widened in position only, and up to 400 m, so that it stays with its own vessel.
A cap of 10 to 30 m in place of that was much worse: the fixes left their echoes, and settled on other vessels.

**Cost.** An honest vessel behind a headland is `disputed` for longer before the radars are known to be blind there: about 0.2% of the seconds of `quiet-buoy`, where there were none.
Honest receivers are still called suspect while a whole area's fixes drift.

**Test.** `TestASlowSpoofOfAWholeAreaIsFlagged`, `TestTwoRadarsThatContradictEachOtherAreDisputed` and `TestABroadcastThatThreeRadarsDoNotSeeIsDisputed`.
