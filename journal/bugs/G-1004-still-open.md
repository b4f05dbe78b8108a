# G-1004 The agent cannot find the token of a site that `apply-sites` added (open)

**Found by** following the guides as a newcomer would.

- **Steps.** `up`; add a site with `apply-sites`; start its agent with `--cluster`, as docs/site-agent.md and docs/remote.md do.
- **Expected.** it runs.
- **Got.** "has no token of that name: check the spelling" (3 of 3). `$COASTPIC_TOKEN` is the way round.
- **Cause.** `cmd/coastpic/apply_sites.go:75` writes only `tokens.json`, and `--cluster` reads only `cluster.json`.
- **Fix.** keep the tokens in one file.

**Test.** `checks/open/guides/G-1004.py`, marked.
