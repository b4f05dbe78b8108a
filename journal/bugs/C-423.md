# C-423 Renewing a sign-in dropped a dead sector's emergency

**Found by** an independent test of the clients and connectors.

**How it showed.** After **Renew it**, the call was nowhere on the page, and nothing sounded.

**Cause.** A renewal makes a new desk, which began with no alerts.

**Fix.** It takes over the old one's.

**Test.** "a call whose sector is down outlasts the renewal of a sign-in" in `console/tests/sectors.spec.ts`.

**Cost.** None.
