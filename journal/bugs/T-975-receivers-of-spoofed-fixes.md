# T-975 Receivers are `suspect` while all the ships that they hear are spoofed (open)

**How it shows.** `make trial` fails on `slow-area-spoof`, where 2 of 9 sites without a fault are `suspect`, on each of five seeds.

**Cause.** On seed 8001 they are the two receivers, and no radar. Satellite spoofing draws the broadcasts 300 m aside, so the reason is true of their reports: they disagree with other feeds more than they claim to.
But it sends an operator to the receiver, when the fault is in the ships' fixes. The audit does not ask whether two receivers repeat the same false fix.

**Why the trial still counts it.** To excuse receivers in the scorer would pass the trial, and leave the wrong advice.

**Test.** `TestReceiversAreNotSuspectForPassingOnSpoofedFixes`, which is marked as expected to fail.
