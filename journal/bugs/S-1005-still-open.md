# S-1005 A pager's feed fills the logbook with sign-ins, and buries real ones (open)

**Found by** a test of full lists and long times.

- **Steps.** run `feed --webhook` alone with `--cluster`: one for an hour, or here 25 for 150 s. Then open a console with the console token from another address.
- **Expected.** that sign-in, and no false ones.
- **Got.** 1,002 sign-ins that nobody made. The real one's address is in no entry (2 of 2; control has it). One feed made one every 3 s.
- **Cause.** `feed/feed.go:141` polls `GET /v1/me` to learn of a revocation, and `cluster/node/logbook.go:21` calls each a sign-in. That spends the credential's ration for good.
- **Fix.** poll a route that is not recorded. Give each address its own ration, within a bound.

**Test.** `checks/open/limits/S-1005.py`, marked.
