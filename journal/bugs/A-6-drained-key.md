# A-6 A drained node's key became an administrator when a disk was replaced

**How it showed.** A node on an empty disk let the drained node onto its bus, and believed the table of credentials that it sent.

**Cause.** It took the first answer from anybody, with its place in the log.

**Fix.** Answers are signed with the node's key, together with the question. A new credential takes the word of two nodes, unless the log has one replica, and the word of a node that any answer shows as revoked is void.
No place in the log is taken from the bus. Two stolen keys together could still deceive a node on an empty disk.

**Cost.** A node without a replica needs two replicas to start, as it did for its first record.

**Test.** `TestADrainedNodesKeyGainsNothingWhenADiskIsReplaced`, `TestACredentialTakesTheWordOfTwoNodes`.

**Attacked.** The holder of a drained key signed its answers to the poll, and sent each three times, with a forged administrator and a false revocation. A replica and a gateway each came back on an empty disk, and heard it first.
Both were ready in about 3 s, refused the forged token and honoured the other.

**What is left is marked** by `TestTwoStolenKeysDoNotDeceiveAnEmptiedNode`.
