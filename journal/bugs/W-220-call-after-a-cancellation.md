# W-220 A call after a cancellation was born acknowledged

**Found by** an independent test of calls for help on real nodes.

**How it showed.** Two sectors raised a DSC call, and it was acknowledged. Only one heard the cancellation and the next call. Its new alert was folded into the old one.

**Cause.** Calls were mailed only within the site's range, and a list folded any later alert with the same words into an open one.

**Fix.** Every sector gets every call. An alert has `after_ms`, and is not folded into one from before then, so lost mail does not hide it either. See [the design](../copies-of-a-call.md).
The call was silent on one sector too, if the cancellation arrived after it. That now raises the new alert.

**Test.** `TestACallAfterACancellationIsNewsWhicheverLettersAreLost` and `TestACallAfterACancellationIsNewsThoughTheCancellationComesLast`.

**Cost.** Every sector logs every call, and holds its caller for ten minutes.
