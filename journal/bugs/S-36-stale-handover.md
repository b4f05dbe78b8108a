# S-36 If the last old node failed in a slow upgrade, ids and alerts were lost

**Found by** the tester of the operator's tools.

**How it showed.** One node had been upgraded, and the second took 130 s to come back. The third, which had carried on alone, was killed just before that.
Vessels of that time got new ids without `was`, a note was left behind, and four distress alerts came back under new ids.

**Cause.** A waiting replica votes, so the old rules can run on for any time. But its handover stayed as old as its upgrade, and the new rules began from the second node's.

**Fix.** Every 5 s a waiting replica renews its handover, from the newest checkpoint in history and the labels of the tracks that are being shown. It is then at most about 30 s old, like any after a kill.

**Cost.** A waiting node reads a checkpoint and its sector's pictures every 5 s. The handover has a new field. What was learned against the sites since the node's own upgrade is not in it.

**Attacked.** It held on live clusters from both earlier programs, but did nothing when the change was of the coast file. Alerts and acts are now renewed then too. **That case stays open:** the ids of that time are not, since the node cannot ask for regions that it does not know, and a dark vessel's note of the last half minute stays with its old id (`TestAHandoverThatIsRenewedWithoutPicturesKeepsTheNewIDs`).

**Tests.** `TestARenewedHandoverHasTheIDsAndAlertsThatCameAfterTheNodesOwn`, and the live `TestAnUpgradeKeepsWhatTheLastOldNodeShowedBeforeItFailed`, which needs `-long` and failed first.

**Closed.** New rules begin at the old rules' last final, so nothing is stale ([one snapshot](../one-snapshot.md)). `TestNewRulesHaveTheIDsAndAlertsOfTheOldRulesLastMinutes`, `TestAnUpgradeKeepsWhatTheLastOldNodeShowedBeforeItFailed`.
