# K-56 A restore lost the logbook

**Found by** the review of the guides' stated limits.

**How it showed.** After a restore, `coastpic logbook` was empty.

**Cause.** The logbook was only in its log, which `backup` cannot read on a running node.

**Fix.** Each node that holds that log copies it to files every 2 s, and drops those that the log has trimmed. `backup` joins them to its own, and deletes none. A restored cluster's founders log the entries again, each with its first id, so that a repeat is listed once.

**Test.** `TestTwoRestoresKeepTheLogbookAndTheTokensThoughKilledAsTheyFound`.

**Cost.** A second copy of the logbook on those nodes. The last seconds before a backup were never in it, and stay lost.
