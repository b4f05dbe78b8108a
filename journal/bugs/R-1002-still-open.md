# R-1002 Scoped tokens get ships' pieces as vessels (open)

**Found by** a review of the design, and then shown on real nodes.

- **Steps.** `small+hulls`, 600 remote vessels, and a token that hides none of them.
- **Expected.** `part_of`, as other consoles get.
- **Got.** 127 of 166 pieces lack it (2 of 2; control 0).
- **Cause.** `scope/narrow.go:29` searches by id, though remote tracks now follow unsorted.
- **Fix.** Look up through one function of `api.Picture`.
- **Also.** The same miss skips the check of the ship's class, a line below (read only).

**Test.** `checks/open/review/R-1002.py`, marked.
