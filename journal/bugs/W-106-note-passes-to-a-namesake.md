# W-106 A note passes to a namesake

**Found by** an independent test of the alerts.

**How it showed.** A namesake came back from a gap with a lost ship's note and id.

**Cause.** The lost ship claimed the track by MMSI before that had its own past back.

**Fix.** Ids are joined first, and then MMSIs, nearest first.

**Test.** `TestANamesakeThatComesBackFromAGapIsNotTakenForALostShip`.
