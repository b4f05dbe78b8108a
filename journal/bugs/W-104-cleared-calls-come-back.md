# W-104 Emergencies that were cleared together come back

**Found by** an independent test of the alerts.

**How it showed.** Three folded alerts were acknowledged with `also`. Two came back under their copies' ids.

**Cause.** A sector stops listing an alert that has ended and is acknowledged. A copy that the act had missed then had nothing to fold into.

**Fix.** The list asks the sectors for the cleared alerts of its unacknowledged callers, and folds with those. Finding more copies at the write would have missed those raised later, which is W-49's cause too.

**Test.** `TestCallsThatAreAcknowledgedTogetherDoNotComeBackFromAnotherSector`.

**Cost.** On several sectors, a list takes a second round of questions while some call is unacknowledged.
