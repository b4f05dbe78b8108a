# K-14 Ids pass to a neighbour

**Ended** by [a rule for guesses about identity](../guessed-identity.md). What follows is how it stood before.

**Found by** a review of [the register's measurements](../identity-register.md).

**How it shows.** After a close pass, a boat has the other's id. In 1,000 random passes that happened 14 times, and in 5 its own was never in `was`.

**Cause.** Association moves sources one by one, so a vessel's own could all leave a newcomer behind with the id. And in a split, the seconds that a passing boat had spent in the group counted as much as anybody's.

**Tried, and kept.** A new group takes the id if it has far more of the old one's past than is left there (`carriesOn`). A source that has lately come from another track counts for nothing in that.
The 14 became 3, all listed. On 1,000 fresh passes, part of the way through, the first rule took 13 to 9.

**What is left.** After 30 s in one track, sources no longer remember whose they were. The missing `maybe_was` after an outage was not worked on.
Before other changes were merged, `TestANoteStaysOnAVesselThatKeepsItsID` lost one note of 128 with these rules. It passes since, and we did not trace why.

**Test.** `TestNoBoatLeavesAClosePassWithAnotherID` is marked as expected to fail.
