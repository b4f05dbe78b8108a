# S-80 A skip while finals waited emptied the live picture (fixed)

**How it showed.** In seed 2 of `TestCallsAndActsOutlastAStorm`, the alerts of eight silent beacons ended a minute after two skips, and were raised again at the next one.

**Cause.** While finals wait, a skip made the live memory anew from the last final before the wait. That lacks the reports of the waiting seconds.
A second skip found that no final had stepped from it, took it for unsound, and left out all its reports.

**Fix.** The live memory goes on from its own fleet, unless its step has panicked. The final's reports are kept if the live steps have stood them.

## The other storms (fixed)
Of seeds 3 to 42, eight more failed, with a missing note, split, undo or acknowledged alert. No act had been lost.
Five had the signs of a vessel that was in no picture, as the one that we followed proved to be. In three a call was acknowledged under one of its ids, and sounded or was listed under another. [The causes and the fixes](../crossing-while-behind.md).
