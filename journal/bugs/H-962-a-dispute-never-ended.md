# H-962 Two replicas waited for ever for a recorder that could not decide

**Found by** reading, and then by filling a recorder's disk before another replica miscomputed.

**How it showed.** No node served a picture or an alert for as long as the disk was full.

**Cause.** The two gave up only on a recorder that could not be heard. This one was heard, and was always catching up.

**Fix.** They wait for a minute at most. Then both serve, as they do without a recorder, and it still outvotes the odd one once it can.

**Test.** `TestADisputeHidesNoVesselForLongIfTheRecorderIsHeardAndCannotDecide`.
