# K-1024 One fault, or a poor link, makes pictures late (open)

**Found by** a review of the guides, the journal and earlier runs.

**How it shows.** Beside a witness, the second centre's fault 20 s after the first's return gave no picture for 18 s (run 193). While one full replica is down the log grows 30 GB an hour, until the sector stops.

**Test.** None yet.
