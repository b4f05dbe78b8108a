# T-21 Outside radar cover, an honest broadcast could stay disputed for good (partly open)

**How it showed.** One fix strayed by 120 to 600 m, and the next was right again. The track stayed `disputed`, with a sigma of up to 300 m, for as long as it was heard.
Where the doubt did end, the receiver's other vessels could be ten times too wide for minutes. Both came with the fix of [T-5](T-5-leaping-broadcast.md).

**Cause.** A step counted towards a leap only if it left the slip beyond its bounds. The step back nearly cancels the step out, so it was not counted. And what was left of the two was held against the site.

**Fix.** A step that takes a broadcast back to about where it leapt from ends the leap, and clears its slip.

**Cost.** None was seen.

**Still open.** A leap that is never undone is doubted until a radar sees the vessel. Honest broadcasts make one if their first fix was wrong or a namesake's, and if a receiver
reckons fixes on for 30 s through a hard turn and then corrects them. The ellipse is too wide, never too narrow. No fix was tried, since a spoofer could wait out any time limit.

**Tests.** `TestOneStrayFixLeavesNoDoubtBehind`. `TestAStrayFirstFixIsForgottenInTheEnd` shows what is left.
