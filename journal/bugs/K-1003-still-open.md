# K-1003 A scoped token sees a hidden vessel (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** A scoped token sees 0.8 to 1.9% of a hidden vessel's tracks, such as a patrol boat's new id. It should see none.

**A fix to try.** Hide from that scope any new dark track that begins within the reach of a lost hidden one, or inside its bound (scoped-tokens.md).

**Test.** `checks/open/access/K-1003.py`, marked.
