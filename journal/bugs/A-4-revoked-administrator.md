# A-4 A revoked administrator could make a new token

**How it showed.** The body of `POST /v1/credentials` was sent ten seconds after the token's revocation, or to a node that was just rejoining. The new token worked.

**Cause.** The token was checked once, before the body was read, against whatever the node knew.

**Fix.** Every write of an operator or administrator is judged again once its body has come, after a poll that began later (see A-2). A node that has been in touch for 2 s goes on without
an answer, since it is then the log's replicas that are away. A new token is also judged in the log's order: it is shown only if no record before its own has revoked the caller.

**Cost.** A write takes up to 20 ms longer. At a node that is cut off it gets 503 after 4 s.

**Test.** `TestARevokedAdministratorCannotIssueAnotherToken`.

**Attacked.** With two of the three replicas of the credentials' log killed, and a sector's all up, an operator drew zones and a site's scans were saved at each of four nodes. Each zone took 2 s. Issuing a token got 503.
