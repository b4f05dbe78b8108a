# A-1008 Classing a merged track strips the other vessel's class for good (open)

**Found by** a test of access, scopes and marks on real nodes.

- **Steps.** A dark `own` boat is merged with the ship that it boards. Class the ship `suspect`. Undo the merge.
- **Expected.** The boat has its id and `own` again.
- **Got.** It has no class, and the token that hides `own` sees it (2 of 2; classed after the undo, hidden).
- **Cause.** `cluster/desk/write_marks.go:42` replaces every class that lies on the track.
- **Fix.** Replace only those that were given to this vessel, and let a guest's lie under the new one until they part.

**Test.** `checks/open/access/A-1008.py`, marked.
