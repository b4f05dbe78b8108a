# K-1014 A full list forgets in silence (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** A zone's entries, lines and speed limits share one room, so a flood of one hides the others (an alert says so).

**A fix to try.** A room for each rule, as stays have.

**Test.** None yet.
