# T-21 Outside radar cover, an honest broadcast could stay disputed for good

**How it showed.** One fix strayed by 120 to 600 m, and the next was right again. The track stayed `disputed`, with a sigma of up to 300 m, for as long as it was heard.
Where the doubt did end, the receiver's other vessels could be ten times too wide for minutes. Both came with the fix of [T-5](T-5-leaping-broadcast.md).

**Cause.** A step counted towards a leap only if it left the slip beyond its bounds. The step back nearly cancels the step out, so it was not counted. And what was left of the two was held against the site.

**Fix.** A step that takes a broadcast back to about where it leapt from ends the leap, and clears its slip.

Two honest leaps are never undone, and each has its own rule.
- **A stray first fix.** A leap from a broadcast's very first fix is forgotten after 5 minutes. Any other stands, since a spoofer could wait out a time limit.
- **A fix that was reckoned on through a turn.** A correction is no leap if the change of velocity that comes with it explains it.

**Cost.** A spoofer of whom exactly one true fix was heard is only `unconfirmed` after 5 minutes, like one of whom none was. The tracker's checkpoint has one more flag for each leap.

**Tests.** `TestOneStrayFixLeavesNoDoubtBehind`, `TestAStrayFirstFixIsForgottenInTheEnd`, `TestALeapFromAProvenPlaceCannotBeWaitedOut` and `TestAHardTurnBetweenFixesStaysInsideTheEllipse`.
