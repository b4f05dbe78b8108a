# E-761 "Aground" from a ship with no fix in ten minutes raises nothing

**Found by** the author of the fix of [E-711](E-711.md), of which it is the rest.

**Cause.** A status travels only in a report, which needs a position. A scan's `calls` have no kind for it.

**What failed.** Sending it as a `text` call. That overruled the crew's cancellation and hid their next call ([W-800](W-800.md)), and made emergencies of stale statuses. A new kind of call would change the protocol.

**Fix.** Such a status is [a call of its own kind](../statuses.md).

**Test.** `TestAShipThatHasNeverHadAFixIsHeardToBeAground`, `TestAStatusWithNoPositionRaisesOneAlertThatStandsForTenMinutes`.
