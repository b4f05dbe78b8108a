# W-802 Each repeat of a far namesake's cancellation raised one more emergency

**Found by** an independent test of the fix of [W-596](W-596.md), which brought it.

**How it showed.** Two beacons with one MMSI lay 100 km apart, both with fixes. One cancelled 8 times. The other only repeated itself, and got 8 emergencies.

**Cause.** Every transmission of a cancellation made each namesake's next call news.

**Fix.** The first still does. A repeat of one that stands does so only for a namesake that may have sent it: one that lies with the caller or within reach of the site, or where either has no position.

**Cost.** Those namesakes still get an alert for each repeat. To drop all repeats would hide the renewed calls of one caller that has two alerts.

**Test.** `TestAFarNamesakesRepeatedCancellationRaisesOnlyItsOwnAlertEachTime`. `TestEachCancellationThatCarriesOutOfEarshotMakesTheNextCallNews` guards the other side.

**Since replaced.** [A cancellation cancels nothing](../cancellations.md), and those tests now state that rule.
