# W-800 "Aground" with no position wiped a cancellation, and hid the next call

**Found by** an independent test of the fix of [E-711](E-711.md), which brought it.

**Cause.** The agent sent each such status as a `text` call, which the cluster takes for a person's act.

**Fix.** That part is undone, and [E-761](E-761.md) has since given such a status its own kind of call.

**Test.** `TestAStatusWithNoPositionIsNoMessage`.
