# K-36, K-41, K-62 Revisions, large coasts and old pictures lack cores (open)

**Found by** [the runs of the promises](../promise-runs.md), and the trials of [scale](../scale.md).

| | cause | its marked test, which needs `-full-load` |
| --- | --- | --- |
| K-36 | revisions in between give way to all else. The picture that was late with a clock ahead was not traced | `TestTheHardLoadsRevisionsComeWithinTwoSeconds` |
| K-41 | the steps cost more than the machines have | `TestSixNodesOfFourCoresCarryThreeCoasts`. It needs 32 idle cores, and has not been run |
| K-62 | by the code, a node answers 503 in place of a replay for as long as its steps are over 2 s late | `TestAnOverloadedNodeGivesAnOldPictureWithin90Seconds`. Its picture did come in the one run that was made |

No fix was tried. The first two need faster code, and the third would take cores from the present.
