# T-5 A broadcast that leapt was believed

**How it showed.** Outside radar cover a fix leapt up to 2 km from one message to the next. Its track followed, with a sigma of 4 m and no flag, and the ANEES was up to 366.

**Cause.** Stitching followed the leap and forgot it, and a broadcast was doubted only if a radar was silent about it. An old bond with an echo also vouched for a broadcast long after radars had last seen it.

**Fix.** A broadcast's impossible moves are summed, however far they go. From 100 m the track is `disputed`, and its ellipse reaches the place where it would have been.
The leap is kept on the vessel. Receivers that come later take it up, so they neither outvote it nor miss its undoing.
It ends when the fix leaps back, or when radars have long seen the vessel at the new place and see nothing at the old one. The first half of that alone was not enough, since in a lane a false fix often lies on another vessel's echo.
A false fix is no longer listed with a vessel that it only passed over, and a bond lapses while radars that should see the vessel do not.

**Cost.** Outside radar cover, a transponder whose fix was wrong and then came right stays `disputed`, since nothing says which of the two was true.

**Test.** `TestABroadcastThatLeapsIsNotBelieved`, `TestAnOldBondDoesNotVouchForAnUnseenBroadcast`, and the three in `leap_test.go`. What is left is [T-16](T-16-false-fixes-in-a-crowd.md).

**Attacked.** Honest fixes every 1 to 30 s through hard turns, and a fast ferry's with times up to 5 s out, made no leap. One stray fix, or a namesake's under the same label, did: [T-21](T-21-honest-broadcast-disputed-for-good.md).
The wider ellipse also hid leaps from the watch: [T-23](T-23-leap-raised-no-alert.md).
