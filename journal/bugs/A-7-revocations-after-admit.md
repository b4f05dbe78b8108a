# A-7 After an `admit`, a gateway never learned of some revocations

**How it showed.** A gateway that had run throughout was ready, and let a revoked token issue another.

**Cause.** It asked only for what followed its own place in the log, and the log had become shorter.

**Fix.** Polls compare tables, and not places (see A-2). A replica that must begin to follow the log again reads it from the start.

**Cost.** None beyond that of A-2.

**Test.** `TestAGatewayLearnsOfRevocationsAfterAnAdmit`.
