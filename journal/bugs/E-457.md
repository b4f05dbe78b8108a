# E-457 A call after a cancellation that had waited raised no new alert

**Found by** an independent test of the latest fixes.

**How it showed.** After an agent's restart or pause, a ship cancelled and called again, and its only alert stayed acknowledged. The fix of E-421 caused this.

**Cause.** The cancellation was dated before the first call, so the second passed for a repeat.

**Fix.** Before the caller's next call, the agent sends the cancellation again, with the latest time that it can have.

**Test.** `TestACallAfterACancellationThatHadWaitedStillFollowsIt`.

**Cost.** If only another site hears the next call, that is still a repeat. The alert has then stayed open, and never said "cancelled".
