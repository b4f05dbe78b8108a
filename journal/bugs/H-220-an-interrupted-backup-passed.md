# H-220 An interrupted first backup passed for whole

**Found by** an independent test of the operator's tools.

**How it showed.** `verify` and `restore` exited with 0, the nodes founded a cluster without one sector, and a revoked token worked.

**Cause.** The shape and the directory are copied last, and their absence was read as nothing to miss.

**Fix.** A backup with no copy of the directory fails both commands, and gives no permit to found. That also holds for earlier releases' backups. The directory's shape stands in for a damaged one. A division is noted as soon as the copy passes it.

**Test.** `cmd/coastpic/testdata/backup.txtar`.

**Cost.** None.
