# K-1006 A track can claim too much (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** A vessel that says "moored" and then sails is outside its remote ellipse: 92 to 94% inside on `solent-late+hulls`, for 98.5. The later exception by ship type was not measured, and no guide says so.

**A fix to try.** Let a stated "moored" earn a small ellipse only for minutes, or keep `bound_m` at the full reach (late-fixes.md).

**Test.** `checks/open/edges/K-1006.py`, marked.
