# W-226 A replay lacked a call's later position and its cancellation

**Found by** an independent test of calls for help on real nodes.

**How it showed.** A call without a position was repeated with one, and cancelled. `?at_ms=` then marked it at the site, 37 km from where consoles had it.

**Cause.** The newest book has an alert only as it was raised and as it last stood.

**Fix.** If a call's alert was open at that time and has ever changed, history gives that second's memory. If history cannot, the answer has `complete_from_ms`.

**Test.** `TestAReplayListsCallsAsConsolesHadThem`.

**Cost.** Such a request recomputes a second from its checkpoint.
