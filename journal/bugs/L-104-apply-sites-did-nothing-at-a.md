# L-104 apply-sites did nothing at a cut-off node

**Found by** an independent test of the log.

**Cause.** It read an old copy.

**Fix.** An administrator's read syncs first, or gets 503 after 4 s.

**Test.** `TestACutOffNodeGivesAnAdministratorNoOldCopyOfTheDirectory`.
