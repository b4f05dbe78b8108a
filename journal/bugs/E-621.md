# E-621 A repeated call, truly cancelled, raises a false emergency over a slow link (a limit)

**Found by** an independent test of the fix of [E-590](E-590.md), which brought it.

**How it shows.** A ship calls twice, 3 s apart, and cancels. Two sites hear it all, and one's link takes 7 s. A new alert says that a call came after the cancellation, and that their order is in doubt. Nothing is hidden.

**Cause.** A standing call keeps only its newest time, so `haveTransmission` does not know the slow site's copy of the first.

**Why it stays.** To keep a call's earlier times would mend it, and hide calls. When the late copy arrives, it is the same input as a renewed call from a clock that is 7 s slow.
Taking the newest time alone for a copy already hides 3 of 1,064 random calls where one clock is slow ([W-520](W-520.md)), and each time kept adds such a window. So that was not built. Links of up to 7 s give 21 needless alerts for 1,441 calls, and prompt ones 10 for 1,403.
To undo the agent's change would hide renewed calls again ([E-592](E-592.md), [W-591](W-591.md)), which is worse.

**Now a limit.** [A cancellation cancels nothing](../cancellations.md), and each message after it raises the alert anew.

**Test.** `TestASlowSitesCopiesOfARepeatedCallEachRaiseItAnewAfterItsCancellation`.
