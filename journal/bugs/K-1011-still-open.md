# K-1011 Unwatched water passes for an empty sea (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** Unwatched water looks empty: in CAT062, Cursor-on-Target and any scoped feed; and in all feeds while a region's radars are out but a receiver works.

**A fix to try.** Count radars and receivers apart, and tell a scope of its own waters; CAT065 or a CoT shape can carry it.

**Test.** `checks/open/edges/K-1011.py`, marked.
