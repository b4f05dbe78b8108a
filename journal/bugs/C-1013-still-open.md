# C-1013 Unwatched water passes for an empty sea (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** Ask for passages near a mistyped MMSI, or on a day before history began.
- **Expected.** A warning.
- **Got.** "0 found", and the API says `complete`.

**Test.** `checks/open/access/C-1013.py`, marked.
