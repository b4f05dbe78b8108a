# A-12 One token could hold every connection, even after it was revoked

**How it showed.** With the limit at 60, one site opened them all, and nobody else could connect. Revoking it freed none.

**Cause.** A connection that had once shown a token was never closed to make room.

**Fix.** Each connection is charged to the holder of its last token (package `share`). Strangers pay first, but keep an eighth of the limit against a holder that has several; then the greatest holder loses an idle one.
A revoked token's connections become a stranger's. They are not closed at once, since a proxy may share one among many.

**Cost.** None.

**Test.** `TestOneSiteCannotTakeEveryConnection`, `TestARevokedTokenHoldsNoConnections`.

**Attacked.** While a viewer opened 4,000 connections, and a site 25,000 requests, the administrator was still served afterwards (`TestNoClientGrowsANodeByMoreThanTheAim`).
