# H-101 An upgrade stopped two sectors' finals for 90 s

**Found by** an independent test of history.

**Cause.** Replayed finals' notices were never posted.

**Fix.** They are. Finals due during the stop still go without mail, which no longer sets `missed_ms` on later ones.

**Test.** `TestAnUpgradeOfTwoStoppedSectorsHoldsUpNoFinalAndMissesOnlyTheMailOfItsStop`. Since [W-825](W-825-an-upgrade-at-once-loses-a-letter.md), only notices are excused.
