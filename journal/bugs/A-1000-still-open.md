# A-1000 Alerts give away a hidden vessel that the pictures hide (open)

**Found by** a test of access, scopes and marks on real nodes.

- **Steps.** Class a dark boat `own`. After a shadow it enters the scope's zone under a new id, with the old in `maybe_was`.
- **Expected.** "Any track that may be it" is hidden everywhere.
- **Got.** Pictures hide it. Its `zone` alert gives its moving position, `/v1/tracks/ID` is 200, and `/v1/lost` has its last place (2 of 2; control none).
- **Cause.** `scope/narrow.go:13` tests `maybe_was` and `part_of`; lines 56 and 91, and `cluster/desk/scope.go:101`, cannot.
- **Fix.** Add to the hidden ids every track that `Shows` refuses, and keep them (A-1006).
- **Also.** A hidden ship's pieces, and `collision`: 191 sightings of such alerts, polling for two minutes of `small+hulls+dark+shadows+incidents`.

**Test.** `checks/open/access/A-1000.py`, marked.
