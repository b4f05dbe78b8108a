# A-18 The guide's way back for a locked-out administrator could fail

**How it showed.** The first token had been revoked, and its successor had expired. After `init` the token in `cluster.json` still got 401.

**Cause.** `init` replaces only tokens that are missing or expired, and cannot know of a revocation.

**Fix.** `init --new-admin-token` replaces it, and the guide says so.

**Cost.** None.

**Test.** `TestOnlyTheAdministratorsTokenIsReplacedWhenThatIsAskedFor`.

**Attacked.** On three real nodes the first token was revoked and its successor expired. After the tokens were renewed, each node took the new one as soon as it had restarted, refused the old, and kept the sites'.
