# A-220 An administrator's console needed the directory

**Found by** an independent test of the operator's tools.

**How it showed.** While the directory was down, `GET /v1/coast` gave an administrator 503 at every node.

**Cause.** L-104's fix went by the caller's role, and not by what the read was for.

**Fix.** Only `sites=settled` needs the directory.

**Test.** `TestACutOffNodeGivesAnAdministratorNoOldCopyOfTheDirectory`.

**Cost.** None.
