# C-1012 The console refuses or misleads (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** Sign in with any scoped token.
- **Expected.** Live.
- **Got.** "WAITING for the cluster", for good. `judge` in `picture/freshness.ts`. If its zone is removed: "the cluster does not answer".

**Test.** Marked, in `console/tests/open.spec.ts`.
