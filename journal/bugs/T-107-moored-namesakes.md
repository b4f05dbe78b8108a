# T-107 Two moored boats with one MMSI were one track

**Found by** an independent test of the fusion.

**How it showed.** They lay 800 m apart and sent in turn. Two ships that sent the MMSI 0 were one too.

**Cause.** The older fix was taken for a stale one of the same vessel.

**Fix.** Labels that one receiver holds at the same time are two vessels.

**What failed.** To ask that both be reported twice hid one for another 90 s. To part all nameless senders gave [T-243](T-243-nameless-ghost.md).

**What is left.** Until the first sends again, the second looks like it under a new label.

**Test.** `TestTwoSendersOfOneMMSIThatAReceiverKeepsApartAreTwo`.
