# L-105 A node that heard one replica missed revocations

**Found by** an independent test of the log.

**Cause.** It asked for them only in silence.

**Fix.** It asks each second while behind, and fails `/readyz` when stuck.

**Test.** `TestANodeThatHearsOneReplicaOfTheDirectoryLearnsOfARevocation`.
