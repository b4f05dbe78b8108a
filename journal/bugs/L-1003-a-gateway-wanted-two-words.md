# L-1003 After a takeover onto one node, gateways could not follow the directory

Found by a fault test of real nodes.

**How it showed.** The gateway was not ready, and answered 503 to a new token.

**Cause.** It wanted each record from two replicas, and the directory had one.

**Fix.** One replica's word does if it is the only voter of an epoch that an admit has made. A node that does not yet know whose keys are revoked also wants to hear no other node with logs, since beats are not signed.

**Test.** `TestANodeWithoutLogsFollowsADirectoryThatOneNodeHasTakenOver`.

**Cost.** A gateway on an empty disk that hears only the holder of a revoked key can be told a directory by that.
