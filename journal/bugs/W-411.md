# W-411 From a fast clock, a call that followed a cancellation raised nothing

**Found by** an independent test of the core.

**How it showed.** A site 60 s ahead sent a cancellation and the call after it within one second. The only alert was the acknowledged one, which said "cancelled".

**Cause.** All times from the future were clipped to the step's, which lost their order.

**Fix.** They are clipped a millisecond apart, in order (`notAfter` in `alerts/calls.go`).

**Test.** `TestCallsFromAClockThatIsAheadKeepTheirOrder`.

**Cost.** None. A clock that leaps back between the two still hides the call, since that is the same input as a late copy of the first call (W-486).
