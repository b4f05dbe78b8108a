# H-250 `verify` and `init` refused the coast file that the cluster runs with

**Found by** an independent test of the recent fixes.

**How it showed.** With a height in a zone's corners, which 18c5b366 let pass, a sound backup failed `verify`, and a renewal of certificates wrote everything and then failed.

**Cause.** Both read the file as strictly as a new one.

**Fix.** They read it as a node does. `fuse` stays strict, since it cannot tell a stored file from one that has just been typed. Its error names the flaw.

**Test.** `cmd/coastpic/testdata/stored_coast.txtar`.

**Cost.** None.
