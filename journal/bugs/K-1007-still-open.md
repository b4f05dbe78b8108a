# K-1007 Unwatched water passes for an empty sea (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** When a far sector's mail stops, finals lack `mmsi_conflict` and first reports from beyond a site's range, and do not say so. New with 11aacbbc.

**A fix to try.** Name far sectors whose watermark is overdue in a field of their own, without waiting for them.

**Test.** None yet.
