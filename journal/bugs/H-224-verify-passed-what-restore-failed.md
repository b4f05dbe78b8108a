# H-224 `verify` passed backups on which `restore` failed

**Found by** an independent test of the operator's tools.

**How it showed.** It exited with 0 though both copies of the directory were damaged, or the oldest stretch was gone.

**Cause.** It had checks of its own, which dropped the first error and took the second for expiry.

**Fix.** It makes those of `restore` too.

**Test.** `cmd/coastpic/testdata/backup.txtar`.

**Cost.** None.
