# W-486 A site's clock that leapt back hid a renewed call

**Found by** the author of the fix of W-411.

**How it showed.** A ship called and cancelled. Its site's clock went back 60 s, and it called again. No new alert came, and the old one still said "cancelled". So it was if another site, with a slow clock, heard the second call.

**Cause.** Only their times ordered a caller's messages, so this passed for a late copy of the first call.

**Fix.** Nothing tells the two apart, so the alert now says so (`alerts/call_order.go`). A call that arrives after a cancellation and is dated before it stands by itself, with its own time and position, and raises one new alert. That keeps the cancellation, and says that their order is in doubt. Its repeats raise nothing, and a further cancellation settles it.

We did not order by arrival: a spool sends repeats last, so that would drop true cancellations.

**What failed.** On two sectors, the first version folded the call after a *second* such cancellation into the acknowledged alert. Its `after_ms` is now when the last cancellation came.

**Cost.** An older repeat that arrives after a true cancellation, as from a backlog, raises one needless alert. A standing call has one more optional field, `out_of_order`. What is left is [W-520](W-520.md).

**Tests.** `TestACallThatIsRenewedAfterItsSitesClockLeapsBackIsRaised`, `TestEachCancellationAndEachCallAfterItSoundsOnceWhateverItsSitesClockSays` (150 seeds once), `TestACancelledBeaconSoundsAgainOnceAMinuteWhateverItsDate`.

**Since replaced.** [A cancellation cancels nothing](../cancellations.md), and those tests now state that rule.
