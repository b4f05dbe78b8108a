# A-545 After `apply-sites`, `init` wrote a token that no node knew

**Found by** an independent test of the administrator's tools, by reading.

**How it showed.** A site was added with `apply-sites`, and `init` was run again, as to renew certificates. The site's token in `cluster.json` got 401.

**Cause.** `init` makes a token for each site that `tokens.json` lacks, and `apply-sites` only printed the one that it got.

**Fix.** `apply-sites --cluster DIR` keeps it in `DIR/tokens.json`. A site that is added without that folder, by `--url` or over HTTP, still gets a second token from `init`, which each node takes up with its new folder.

**Test.** `TestInitKeepsTheTokenThatApplySitesGot`. On real nodes that token now gets 200, also at one that has restarted with its new folder.

**Cost.** That secret is stored beside the other sites'.
