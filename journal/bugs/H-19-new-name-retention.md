# H-19 `init` gave a node with a new name the default retention

**How it showed.** In a cluster that kept 365 days, `init` was run again with a new machine's name. That node got no `retention_days`,
and would have deleted all but 30 days of what was restored.

**Cause.** Only `add` gave a new node another's settings.

**Fix.** `init` does so too, from a node that stays if there is one. `status` warns when the retentions differ, and one node's short
retention no longer deletes anything (see [H-2](H-2-clock-leap.md)).

**Cost.** None.

**Test.** `TestInitGivesANodeWithANewNameTheOthersRetention`.

**Attacked.** `init` was run twice more with none of the old names, the second time for five nodes. Each kept the 365 days.
