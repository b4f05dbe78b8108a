# E-487 A call that has waited can be dated after its own cancellation (a limit)

**Found by** the author of the fix of E-421.

**How it showed.** An agent woke after 40 s, read a call, made a scan, and read its cancellation. The call was dated 40 s after that. The watch then ignores the cancellation, and puts the call before newer ones.

**Cause.** A call that has waited gets the latest time that it can have, and a cancellation the earliest. Only calls that are in no scan yet are moved back.

**Mostly fixed.** A scan is always overdue when the agent wakes, so this was common: a real agent with 6,000 sentences between the two had 7 cancellations of 10 ignored. A call that has waited now goes in no scan for another 0.5 s, which is what that costs, and the same run has none.

**Now a limit.** [A cancellation cancels nothing](../cancellations.md), so the agent neither backdates one nor holds a call back.

**Test.** `TestACallThatHasWaitedStaysBeforeItsCancellationAcrossAScan`.
