# W-810 One undo had two seconds of effect

**Ended** by [answering the past from its own second](../answering-the-past.md). What follows is how it stood before.

**Found by** an independent test of [W-751](W-751-second-of-effect.md)'s fix, which brought it. Before that, every answer had the wrong second.

**How it showed.** A merge was undone while its sector was paused. The answer said second 32, and the finals parted the boats at 35. `GET /v1/acts` said 35, but a range that began after the merge said 32. A repeat of the undo got 35.

**Cause.** Each sector listed an act by its own second, and an undo's merge was sought only among the acts of the range.

**Fix.** Each sector says which of all its acts are rulings in its waters. The others' copies of those are left out of every range. On six real nodes, all three lists then agreed on 35.

**Cost.** One optional field between nodes, with an id for each ruling in the book.

**Still open.** An undo that is saved while its sector is down is answered with another sector's second, since its own is not yet known. A later repeat gets the true one.
To refuse such an undo was rejected: a vessel that has since sailed into a working sector would stay hidden in the wrong merge.

**Tests.** `TestARulingsSecondOfEffectIsThatOfItsVesselsSector` now asks for ranges too, and fails without the fix. `TestAnUndoThatIsRepeatedOnceItsSectorIsBackGetsTheSameSecond` is marked as expected to fail.
