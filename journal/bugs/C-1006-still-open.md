# C-1006 An alert's words are untrue (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** A longest stay of 1 minute raises its alert. Change it to 120.
- **Expected.** The alert ends.
- **Got.** "has stayed for over the 120 minutes", after 13.

**Test.** `checks/open/access/C-1006.py`, marked.
