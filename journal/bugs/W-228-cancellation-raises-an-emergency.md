# W-228 On two sectors, a cancellation raised an emergency

**Found by** an independent test of calls for help on real nodes.

**How it showed.** A cancellation that the other sector's site heard brought an acknowledged call back. And a ship that called and then grounded had two open alerts.

**Cause.** The list took the cancellation for new words. A status reaches only some sectors, so another's copy was never renewed.

**Fix.** An alert is folded into one that has all its calls for help. A list ends a copy when a later alert has all that it shows. See [the design](../copies-of-a-call.md).

**Test.** `TestRandomCallsAreListedAlikeOnOneSectorAndOnTwo`.

**Cost.** Alerts have `statuses`.
