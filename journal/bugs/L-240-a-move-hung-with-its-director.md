# L-240 `drain` and `move` hung with their directing node

**Found by** an independent test of the operator's tools.

**How it showed.** The command printed nothing for as long as that node was paused.

**Cause.** Its answer has no time limit, since a copy may take days.

**Fix.** The command asks that node for `/healthz` each second, and ends with the usual advice once that goes unanswered for 7 s.

**Test.** `TestAMoveSaysSoWhenItsDirectingNodeFreezes`.

**Cost.** None.
