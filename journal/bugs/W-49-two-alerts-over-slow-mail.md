# W-49 Over slow mail, a caller in another sector's waters got two alerts (partly open)

**Found by** the tester of the promises, in run 100: 6 of 76 callers, over links of 300 ms each way.

**Cause.** The sector that accepted a call raised it too, unless the other's receipt was logged within 1.5 s. That takes two trips between the sectors, and a commit in each.

**Fix.** A slow neighbour looks the same as a dead one, so no wait is right. Both sectors now raise the call at once, and the receipts are gone. Each alert has its `caller`, and
`alerts.Fold` lists as one those of the same caller, words and place that were open together. An acknowledgement names them all.

**Wrong guesses.** We first listed a call under its earliest id. The storm test showed that this changes when a sector that was down comes back, after an operator has acknowledged the other. It now keeps the id that was acknowledged.
We also gave both halves of a divided sector every call, for fear that one lay in neither. A division gives every place to one half, so that was undone.

**The id.** Before it is acknowledged, a call's listed id can change as the second sector answers. Only waiting for that sector could prevent it. The earlier id is in `folded`, and acknowledges the call.

**Acknowledgements by mail.** A copy that was raised after the acknowledgement was listed as unacknowledged while the other sector did not answer. Every fifth notice now tells of up to 8 acknowledged calls, and the receiver notes which of its copies those cover.
A list uses that only while the other's alert is missing, and an undo strikes it out: `TestALateCopyStaysAcknowledgedWhileTheOtherSectorIsDown`, `TestAnAcknowledgementByMailCoversNoNewCallAndCanBeUndone`. A sector that fails before its next such notice has told nobody.

**Late copies.** One also came back when it outlasted the first alert ([W-222](W-222-copies-of-cleared-calls.md)), or had ended while its ship sailed a kilometre on. It is now folded if it was raised on the ship's way: `TestALateCopyDoesNotComeBackAsItsShipSailsOn`.

**Tests.** `TestACallHasOneAlertThoughTheMailIsSlow`, `TestTwentyCallersThatTwoSectorsHearHaveTwentyAlerts` and `TestTwentyCallsAreListedWithinTwoSecondsAndOnceEachThroughAPowerCut`.

**In an upgrade.** From 46b7790, on busy cores, `TestAnUpgradeFromAnEarlierVersionKeepsWhatTheWatchHas` (which needs `-earlier`) failed both in turn and by a power cut: 20 ships had 26 alerts. The six second ones were of just those callers that lay in one sector's waters and were heard by the other's site. They had no track, and ended after a minute. That looks like this bug, but its cause was not traced.

**Still open:** the id. `TestACallKeepsItsListedIDWhenASecondSectorAnswers` is marked as expected to fail.

**Why it stays.** Two sectors that cannot hear each other would have to give a call one id. All that they share is the caller and its words, since they may hear different repeats. An id made of those is also that of the caller's next call, which an old acknowledgement would then hide. This was reasoned, and not built.
