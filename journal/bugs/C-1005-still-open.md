# C-1005 An alert's words are untrue (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** A limit of 6 knots. A vessel makes 12, and then 5.
- **Expected.** It made 12.
- **Got.** "makes 5 knots, over the limit of 6", for good. `checkSpeed` in `internal/alerts/detect/zone_rules.go`.

**Test.** `checks/open/access/C-1005.py`, marked.
