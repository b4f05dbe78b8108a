# W-520 A renewed call is hidden if both its date and its arrival put it before the cancellation

**Found by** the author of the fix of [W-486](W-486.md), of which it is the rest.

**How it shows.** A ship cancels through a site whose link is down, and calls again through one whose clock is behind. The call arrives first. The alert then says that it is cancelled, until the call is repeated.
A beacon whose site's clock is 9 minutes or more behind raises no new alert after its cancellation either, since agents date a reckoned echo so (E-420).
Nor does a renewed call that a slow clock happens to date within 2 s of another site's date for the last call: 3 of 1,064 random calls, with one clock of four slow.

**Cause.** Each is the same input, in times and in order, as a true repeat or echo with a true cancellation.

**Why it stays.** To raise these would be to doubt every cancellation. The site would have to prove its clock against the cluster's for each call, which changes the protocol.

**Fix.** [A cancellation cancels nothing](../cancellations.md), and raises the alert anew.

**Test.** `TestARenewedCallFromASlowClockIsRaisedThoughItOvertakesTheCancellation`, `TestARenewedCallSoundsWhateverTheClocksAndLinks`.
