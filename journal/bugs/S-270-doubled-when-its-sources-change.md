# S-270 A crossing vessel is shown twice for 13 s when its sources change

**Found by** an independent test of the fix of [S-242](S-242-missing-among-hulls.md), which caused it.

**How it showed.** A boat drifts over a border at 1 m/s. While the first sector still holds its id, its radar renumbers it, or two more radars begin to see it. Revision 0 then has two tracks for 13 s, one flagged `border`. 18c5b366 has one.

**Cause.** `isClaimedForAnother` compares a live track's labels with a claim that is 13 s older. Any turnover of over half of them passes for a piece of a hull.

**Fix.** That rule is deleted. [Duties](../duties.md) take its place, and a label that nobody has claimed says nothing against an id.

**Test.** `TestABoatThatIsRenumberedAsItCrossesIsShownOnce`.
