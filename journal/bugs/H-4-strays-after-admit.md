# H-4 After `admit`, a returning node spoiled every node's exports

**How it showed.** The absent node returned. Exports on all three nodes then answered 200 without over half of the reports acknowledged after the
admit, or 503.

**Cause.** A stretch was known only by its start. The returning node's held records that had been given up, under sequences that the log had used
again. Peers copied them, and readers skipped what they took to be read already.

**Fix.** History is a chain (`archive/chain.go`). The log confirms the newest stretch by its stamps, and each seal has a hash of its records and of
the stretch before. A stray is refused when a peer offers it, fails a reader that meets it, and is moved to `set-aside` by a recovery or the refill.
Nothing deletes it. The newest stretches are set aside only when a majority of the replicas are heard to lack them, or a lost log would hide a sound
history. Every request carries the cluster's id, and only a node of that cluster answers. Seals without hashes chain by their starts and sequences.

**Cost.** Seals and requests have new fields, which earlier programs ignore. What is set aside takes room until an administrator deletes it. A replica
that starts after a long absence reads up to 13 more seals from its peers.

**Tests.** `TestReportsAcknowledgedAfterAnAdmitAreExportedWhenTheAbsentNodeReturns`, and those in `archive/chain_test.go`.

**Attacked.** `make operations` gives up half a minute or more of records with three replicas and with five, divided and not, and asks every node for exports each second while the absent ones return. None was short. Giving up a division left the returning node stuck: see [L-17](L-17-division-given-up.md).

**Since then** the [catalogue](../catalogue.md) has taken the place of that mechanism.
