# L-110 A failed `divide` blocked `drain`

**Found by** an independent test of the log.

**How it showed.** `drain` waited for ever for a leader of s2, which `status` did not list.

**Cause.** The new half's log needs all its first replicas, and one was the dead node.

**Fix.** Moves pass over a log that is unfounded and no sector's. Once one of its first replicas is drained, its name is spent, and the next division takes another. To charter it anew under the same name could make a rival of a log that only an absent node knows.

**Test.** `TestADivisionThatFailsAsAMachineDiesBlocksNeitherItsDrainNorTheNext`.

**Cost.** That sector is named `s2-2`.
