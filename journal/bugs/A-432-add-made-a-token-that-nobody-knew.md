# A-432: `add` made an administrator's token that only the new node knew

**Found by** an independent test of the administrator's tools.

**How it showed.** In a cluster whose tokens of set-up had expired, `add` wrote new ones without a word. The new node took them. The others could neither list nor revoke them.

**Cause.** Writing the cluster's files replaced every expired token, and such a token is only in the files of the nodes that start afterwards. A second `init` did the same.

**Fix.** Only `up` and `demo` replace expired tokens, since they start every node.

**Test.** `TestNoTokenIsMadeUnaskedBesideARunningCluster`. Without the fix that fails. With it, the finder's script passes on the real programs.

**Cost.** To found a new cluster from a folder that is over a year old, `init` needs `--new-admin-token`, and the other tokens must be issued.
