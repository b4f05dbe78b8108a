# P-270 One site with a fast clock held the cluster on a wrong time

**Found by** an independent test of the fix of P-252, which had caused it.

**How it showed.** The nodes' clocks were 4 s fast for 5 s. One site of twelve was an hour fast. A minute later the cluster still kept the fast time, a site that came 7 s late was refused, and restarted nodes were not ready.

**Cause.** Sound sites fit both times, and so said nothing of the step back. The fast one fitted neither, and objected.

**Fix.** A scan that is too early for both times is no witness. A site that is fast by about as much as the clocks were still objects, since it looks like the one prompt site of a late coast. That is a part of P-200.

**Test.** `TestASiteThatFitsNeitherTimeDoesNotHoldBackACorrection`.
