# C-1031 Unwatched water passes for an empty sea (open)

**Found by** using the console in a browser, as an operator would.

- **Steps.** Save evidence of water with remote vessels and bearings.
- **Expected.** They are in it, or it says not.
- **Got.** 10 of 14 vessels, no bearing, and no warning from the form or from `verify`.

**Test.** `checks/open/edges/C-1031.py`, marked.
