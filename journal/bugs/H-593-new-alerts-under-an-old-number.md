# H-593 Alerts changed under the same number of rules

**Found by** an independent test of the fixes of calls.

**How it showed.** In a rolling upgrade from c6dd09d8, one safety text made replicas differ and stand down.

**Cause.** Those fixes changed alerts, and the number stayed 98. We had left it on purpose, as c6dd09d8 was never released. But anyone can build it.

**Fix.** The number is 99.

**Test.** None fails without the fix: the recording of `TestTheRulesHaveNotChangedUnderTheirNumber` has no safety text.
