# G-1005 The folder that `init` wrote works only at its first path (open)

**Found by** following the guides as a newcomer would.

- **Steps.** keep that folder, as docs/history.md asks, and use it from another path or machine.
- **Expected.** `status --cluster DIR` works.
- **Got.** "reading the certificate authority: no such file", with the old path (3 of 3). The Python example fails too. `--ca` is the way round.
- **Cause.** `cluster/launch/manifest.go:49` writes an absolute `ca_file`.
- **Fix.** write it relative to `cluster.json`, as `client/cluster.go:37` already reads it, and read it so everywhere.

**Test.** `checks/open/guides/G-1005.py`, marked.
