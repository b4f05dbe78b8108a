# T-972 After its vessels had rested, an honest receiver was widened for a minute (fixed)

**How it showed.** On 3 of 12 seeds of a quiet coast, the receiver got a floor of 19 to 75 m² or more, and half the strands stayed awake until that had faded.

**Cause.** A slip is a sum of steps, in which each fix's error cancels the last one's. A rest leaves steps out, so the errors at its ends stay in the sum. The pooled ratio rose from 0.25 to over 1.

**Fix.** The tracks whose slips have run unbroken for 25 s answer for the site, unless they slip too. The ratio now stays under 0.3.
To leave the other tracks out altogether did as much there. But it changed the floor of a site that really slips, and `small+attacked` 2 missed 4.0% for 3.7.

**Test.** `TestAnHonestReceiverDoesNotSeemToSlipAfterItsVesselsHaveRested`.
