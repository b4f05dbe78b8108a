# E-8 One site's empty scans stopped its sector

**How it showed.** A site sent one full scan, and then empty ones with the same time. The picture grew 20 s old.

**Cause.** The ledger unpacked all 24,000 keys of the full scan for each, on the sector's one goroutine. To add one report copied them all, too.

**Fix.** A scan's accepted reports lie in a few packed runs, each over twice as long as the next, with a mark after every 32 keys (`internal/sector/ledger.go`).
A key is found without unpacking, and a small part is never merged into a long run. No scan is kept unpacked, so it does not matter how many full ones a site has.

**Cost.** Half a byte for each report that is remembered.

**Tests.** `TestAnEmptyScanCostsTheSectorNextToNothing`, `TestAFloodOfEmptyScansStopsNoOtherSiteAndNoPicture` and `TestTheLedgerFindsWhatAMapWouldHoweverAScanIsParted`.
`TestTheLedgerHoldsWhatAMapWould` read the old lists. It now looks up every key, and counts them.

**Attacked.** A scan came as 24,000 parts of one report, scans came at 8,000 different times, and empty, repeated and new reports went to nine full scans in turn. No kind cost over 15 µs a record.
