# Alerts between two snapshots were lost with the reports

**Found by** a trial at the limits of the real programs.

**How it showed.** At 800 alerts a second, none of 48,000 was listed once the reports had expired (S-1000). A true call in a flood could not be read in time (S-1003).

**Cause.** Alerts were stored only in snapshots, each with the last 8,192 of a kind. The rest had to be computed again, walking back from ten minutes after the range.

**Fix.** Each stretch stores the alerts that its steps raised or ended, and the acknowledgements (`archive/alerts.go`). A list reads its own range there first, and the search for outcomes ends there.

They are a skippable zstd frame before the digests, in the seal's file. A file of their own was rejected: 0.9.0 would copy the seal without it during a rolling upgrade, and leave a damaged stretch. The footer of the tracks' file was rejected since every trail reads that. In the seal they need no new step in repairs, backups or the store, and stay for the longer of the two retentions.

**Tests.** `TestEveryAlertOutlastsTheReportsAndTheSnapshots`, `TestAlertsBetweenTwoCheckpointsAreListedWithTheirOutcomes`.

**Cost.** Seals stay on the disk even with a store, so their alerts do too; the size was not measured. A stretch in which the rules change stores none, and is read from the books as before. Questions with `at_ms` alone still read the books.
