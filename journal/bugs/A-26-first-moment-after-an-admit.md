# A-26 After an `admit`, a revoked token was honoured for a moment

**Found by** the tester of the parts that others had not tried.

**How it showed.** The three nodes with the credentials' log lost their disks, and got `admit`. For up to 70 ms they let a revoked token read, though three other nodes knew better.

**Cause.** A node asks all the others for the revocations that an `admit` gave up, but only once it is ready, and so already serves.

**Fix.** After an `admit` it serves only once it has asked.

**Cost.** One more poll before such a node is ready.

**Test.** `TestARevokedTokenIsNotHonouredInTheFirstMomentAfterAnAdmit`, which needs `-long` and failed first.
