# K-1022, K-1025 A cluster short of cores refuses timely reports (open)

**Found by** a review of the guides, the journal and earlier runs.

## K-1022

**How it shows.** After a cut of all power, ten coasts did not recover while the load lasted: 34% refused.

**Test.** None yet.

## K-1025

**How it shows.** On starved nodes: no picture for 71 s after one disk was emptied (run 222), and 26 s with 1,462 reports refused in a rolling upgrade (run 226). Blamed on cores, not shown.

**Test.** None yet.
