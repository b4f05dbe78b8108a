# E-102 A DSC cancellation is raised as a distress call

**Found by** an independent test of the inputs.

**How it showed.** A vessel's cancellation raised an emergency, and a coast station's answer named the station as adrift.

**Cause.** The reader never compared the sender with the casualty.

**Fix.** It names the casualty. A cancellation, a beacon's too, is a call of the kind `cancel`. It adds its words and ends nothing, since anybody can send one.

**Test.** `TestEveryFormOfCallForHelpIsPassedOnOnce` and `TestACancellationRaisesItsAlertAnewAndSoDoesALaterCall`.

**Cost.** Older nodes take the new kind for a text.
