# C-1003 An alert's words are untrue (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** Stop two vessels' reports, and bring one back after a minute.
- **Expected.** One row says "found". The other stays open, or says that it timed out.
- **Got.** Both read "has not been found. Ended", and one press sweeps both away.

**Test.** `checks/open/access/C-1003.py`, marked.
