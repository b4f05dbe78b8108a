# E-116 Two false leads for a newcomer

**Found by** an independent test of the inputs.

**How it showed.** The guides began with `make`, which a release lacks. A misspelt `--site` asked for `--cluster`.

**Cause.** They were written for a clone. One message served for no URLs and for no token.

**Fix.** The guides name `bin/coastpic`. The error says that the cluster has no token of that name.

**Test.** `cmd/coastpic/testdata/site.txtar`.

**Cost.** None.
