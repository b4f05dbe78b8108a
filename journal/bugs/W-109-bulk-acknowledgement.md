# W-109 A confirmed bulk acknowledgement was lost

**Found by** an independent test of the watch.

**How it showed.** `also` named an alert whose sector was down. The answer was 200, and the alert stayed unacknowledged.

**Cause.** The desk passed over sectors that did not answer.

**Fix.** While one does not answer, each listed alert must be outstanding in one that does. Otherwise the answer is 503, and nothing is saved. The cost: a list with an alert that has ended and been acknowledged also gets 503 then.

**Test.** `TestABulkAcknowledgementIsNotConfirmedForASectorThatIsDown`.
