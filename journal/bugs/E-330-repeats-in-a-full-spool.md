# E-330 A beacon's repeats pushed another caller's only call out of a full spool

**Found by** a reading, in an independent test of the clients. It was shown by a unit test only.

**Cause.** With no reports left, the oldest call went. On a full disk no call made room for another.

**Fix.** Both take the oldest call that a newer one repeats first. A call without a position is no repeat of one with.

**Test.** `TestABeaconsRepeatsDisplaceNoOtherCallersOnlyCall`.

**Cost.** On a full disk, a beacon's older positions may be dropped.
