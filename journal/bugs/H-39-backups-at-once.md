# H-39 Backups of several nodes into one place could fail on a divided coast

**Found by** the tester of the operator's tools.

**How it showed.** `backup` failed to rename `divisions.json.new`, 41 times in six runs. Nothing was lost.

**Cause.** All wrote the same draft.

**Fix.** The list is written like other whole files, each with a draft of its own.

**Cost.** None.

**Test.** `TestSeveralBackupsListTheDivisionsAtOnce`.
