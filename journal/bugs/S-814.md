# S-814 An id that was lately shown at a border gets 404 once its vessel is lost

**Ended** by [answering the past from its own second](../answering-the-past.md). What follows is how it stood before.

**Found by** an independent test of the fix of [S-584](S-584-new-id-at-a-border.md).

**How it shows.** Of 36 boats that appeared at a border, some vanished after 9 or 16 s. As those left the picture, 7 of the 60 ids that had been shown got 404, well within the promised minute. So did a note that was read by one. With no boat vanishing, none did.

**Cause.** By reading: `ShownAtABorder` searches only the vessels that are still followed, and not the lost ones.

**No fix was tried.**

**Test.** `TestAnIDThatWasLatelyShownAtABorderLeadsToItsLostVessel` is marked as expected to fail.
