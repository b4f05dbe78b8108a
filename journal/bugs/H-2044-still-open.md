# H-2044 After a restore, `apply-sites` leaves a dead token in `tokens.json` (open)

**Found by** a test of the administrator's tools on real nodes.

- **Steps.** Add a site after the last backup. Restore, and run `apply-sites` again.
- **Got.** It prints a new token and exits 0. The file keeps the old one, which gets 401 (2 of 2). **Control** With a later backup it works.
- **Cause.** `setup/tokens.go:52` returns if the site has any token. **Fix** Replace it when the cluster has just issued a first token.

**Test.** `checks/open/tools/H-2044.py`, marked.
