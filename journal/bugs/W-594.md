# W-594 A cancellation that was dated before its call vanished, and the next call raised nothing

**Found by** an independent test of the fixes for calls.

**How it showed.** One site heard a call. Another, whose clock was 45 s slow, heard the cancellation. That was never shown, and a new call 12 s later raised no alert. f74c4fe4 has it too.
An agent that is paused from before the call until after the cancellation had the same effect.

**Cause.** `standingCalls.with` drops a cancellation that is dated before a standing call, and nothing remembered it.

**Fix.** A caller keeps the times of its last 16 cancellations (`alerts/unfit_cancellations.go`). One that is no copy of those, and cancels nothing, is told of in the alert, and makes the next call news.

**What failed.**

- Noting only its arrival. A second site's late copy of a true cancellation then made a plain repeat a new emergency.
- At first a renewed call from the slow clock raised an alert that lists folded into the old one, as the two had the same `calls`. The new one now lists that call too.
- At first a cancellation that was dated between two repeats only raised an alert at once, as before. That left 4 of 1,064 calls hidden.

**Measured** with `coastpic fuse`, on random stories of calls and cancellations through four sites in 1, 2 and 4 sectors. A call is hidden if no alert is raised from then until 9 s after its own cancellation.

| scene | calls | hidden: b695ca21, now | needless alerts: b695ca21, now |
| --- | --- | --- | --- |
| sound sites | 1,403 | 0, 0 | 10, 10 |
| links of up to 7 s | 1,441 | 0, 0 | 21, 21 |
| one clock 8 to 120 s slow | 1,459 | 41, 1 | 164, 170 |
| both | 1,453 | 40, 3 | 188, 200 |
| both, with radios that carry 100 km ([W-596](W-596.md)) | 1,428 | 13, 0 | 216, 299 |

No call is hidden that b695ca21 raised. What is still hidden is [W-520](W-520.md).

**Cost.** One optional field. A true cancellation whose first copy arrives after the next call raises one needless alert.

**Tests.** `TestACallIsRaisedAfterACancellationFromASlowClock`, and those of `unfit_cancellations_test.go`.
