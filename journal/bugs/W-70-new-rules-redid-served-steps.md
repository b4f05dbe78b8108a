# W-70 New rules redid steps that the old had served

**How it showed.** Simulated seed 71029, in two runs of four. All nodes were killed in the middle of an upgrade. An alert then had another position than before, and `/changes` dated the new rules 18 s too early.

**Cause.** Rules that end at once leave the snapshot of their last resumable final in the open stretch. Every final used to be one. But once the live steps [overtake](../present-first.md), as after any stop of over 5 s, only the last of each round is.
So the snapshot could be 5 s old. In a stretch's first round it was that of an earlier stretch. The new rules raised the alerts of those seconds anew.

| option | why not |
| --- | --- |
| Always announce the rules at the end of a round | Every such upgrade would pause up to 5 s more. Not built |
| **The kept program keeps every final resumable, and no rules are announced in a stretch's first round** | chosen. That waits up to 4 s more, in 4 cases of 15 |

**What is left.** The kept copy of 18c5b366 gets only the second half. If its finals were overtaken when it was stopped, up to 5 s are redone.

**Tests.** `TestNewRulesRedoNoStepAfterAStopThatEndsEarlyInAStretch` and `TestNewRulesRedoNoStepThatOvertookTheFinals`.
