# W-120 A switch-off during an outage raises nothing

**Found by** an independent test of the alerts.

**How it showed.** No `ais_off` followed an outage of 20 s.

**Cause.** A receiver's break excused the silence for good.

**Fix.** It does so only until the receiver has had time to hear the vessel again.

**Test.** `TestASwitchOffDuringAnOutageIsRaisedOnceTheReceiverIsBack`.
