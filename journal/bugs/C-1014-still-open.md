# C-1014 The console loses or misstates an operator's work (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** Set a listed ship's class to None.
- **Expected.** The log is true.
- **Got.** "Removed the class", and it stays Suspect. A scoped token sees that class, though it is refused the lists.

**Test.** `checks/open/access/C-1014.py`, marked.
