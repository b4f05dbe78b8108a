# A-468 `add` made tokens that only the new node knew, if `tokens.json` was gone

**Found by** an independent test of A-432's fix. f74c4fe4 has it too.

**How it showed.** The new node took a new administrator's token, which could be neither listed nor revoked.

**Cause.** Writing the cluster's files issued every token that was missing.

**Fix.** `add` copies an existing node's `credentials.json`, and neither reads nor writes `tokens.json`.

**Cost.** `add` fails if that node's folder lacks the file.

**Test.** `TestAnAddedNodeGetsNoTokenOfItsOwnThoughTheirFileIsGone`.
