# W-594 A cancellation that is dated before its call vanishes, and the next call raises nothing (open)

**Found by** an independent test of the fixes for calls.

**How it shows.** One site hears a call. Another, whose clock is 45 s slow, hears the cancellation. That is never shown, and a new call 12 s later raises no alert. The first stays open. f74c4fe4 has it too.
An agent that is paused from before the call until after the cancellation has the same effect, since it dates that at the start of the pause.

**Cause.** `standingCalls.with` drops a cancellation that is dated before a standing call, and `take` remembers nothing of it.

**What failed.** Noting its arrival in `ceased_ms`, and taking the next call for news. The test below passed, as did the other tests of calls. But a second site's late copy of a true cancellation then made a plain repeat a new emergency: 3 alerts for 2, with sound clocks.
To tell those apart, a caller must keep the times of its overruled cancellations, which changes the stored state.

**Test.** `TestACallIsRaisedAfterACancellationFromASlowClock`, which is marked as expected to fail.
