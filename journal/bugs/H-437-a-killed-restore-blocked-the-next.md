# H-437: A killed restore could block the next

**Found by** the tester of the administrator's tools, by reading.

**How it showed.** With the draft of `directory.json.gz` that a kill can leave, `restore` said that the folder was not empty.

**Cause.** It knew the names of its own files, and not those of their drafts.

**Fix.** It knows both.

**Test.** `backup.txtar`, which plants such a draft.
