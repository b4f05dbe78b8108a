# A-7 After an `admit`, a gateway never learned of some revocations

**How it showed.** A gateway that had run throughout was ready, and let a revoked token issue another.

**Cause.** It asked only for what followed its own place in the log, and the log had become shorter.

**Fix.** Polls compare tables, and not places (see A-2). A replica that must begin to follow the log again reads it from the start.

**Cost.** None beyond that of A-2.

**Test.** `TestAGatewayLearnsOfRevocationsAfterAnAdmit`.

**Attacked.** A gateway that was paused while a token was revoked refused it on waking. But a revocation among the records that `admit` gave up was known only to the gateway, and the replicas honoured that token again.
Since an admission, each node therefore puts its poll to every node once a second, at the cost of a signed answer from each. The test now has that case.
A token that was *issued* in those records works only at the nodes that knew it, and can be revoked there.

**Attacked** again, by taking that poll out: the test then fails.
