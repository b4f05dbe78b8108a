# C-1036 The console refuses or misleads (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** Search for the IMO number on a card, `st marys` for ST. MARY'S II, or `7-11`.
- **Expected.** The vessel.
- **Got.** "No such vessel is in the picture".

**Test.** `checks/open/access/C-1036.py`, marked.
