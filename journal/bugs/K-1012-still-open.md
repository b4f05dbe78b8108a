# K-1012 Finals drop a vessel that a site still holds (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** An id changed without `was` in runs 168 and 205, and in run 223 revision 0 showed a crossing vessel other than once, unflagged. None was traced.

**A fix to try.** Repeat offline from the seeds, as for run 180.

**Test.** None yet.
