# H-436 `divide` succeeded while history had no room

**Found by** an independent test of the operator's tools.

**How it showed.** With 60 MiB free on each disk, a sector divided. After a rolling restart, the new half's sites got 503 until there was room.

**Cause.** A new half recovers only from the whole's last stretch. `divide` asked whether history was over 30 s behind, which it is not just after the disks have filled.

**Fix.** It is also refused unless most replicas have room, as an upgrade is. Disks that fill in the half minute after the answer still stall the new half, as in [K-26](K-26-a-new-half-waits-for-history.md).

**Test.** `TestDivideIsRefusedWhileHistoryHasNoRoom`.

**Cost.** One more question to the replicas.
