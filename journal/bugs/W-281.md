# W-281 An acknowledgement that failed half way was saved only on a copy

**Found by** seed 37 of `TestCallsAndActsOutlastAStorm`, and seed 3 of `TestEachVesselIsShownOnceThroughAStorm`.

**How it showed.** The write got 503. The call was then listed as acknowledged under another id, while the alert that it named had no acknowledgement.

**Cause.** Sectors were written to in their own order.

**Fix.** The named alert's sector comes first.

**Test.** `TestAnAcknowledgementThatFailsHalfWayIsOnTheAlertThatItNames`.

**Others.** In seeds 29 and 41 the storm's operator acknowledged one call under both its ids, and its check wanted both listed. It now takes the second from `folded`, if that id's own sector has its acknowledgement. Seed 16 is [W-283](W-283.md).
