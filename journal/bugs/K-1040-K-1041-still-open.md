# K-1040, K-1041 Two cases lose acknowledged reports, and no fix is known (open)

**Found by** a review of the guides, the journal and earlier runs.

## K-1040

**How it shows.** With two centres, one that was away can take over without what the other acknowledged alone (L-961's rest).

**Why no fix is known.** "It took over, then died" and "it died" look alike without a third party.

**Test.** `TestACentreThatWasAwayDoesNotTakeOverWithoutWhatTheOtherSavedAlone`, marked.

## K-1041

**How it shows.** With `disk_never_restored`, a restored image, or a disk that drops synced writes, loses reports unsaid.

**Why no fix is known.** As K-4; the administrator's word was false.

**Test.** `TestAnImageLosesNoReportThoughDisksAreSaidNeverToBeRestored`, marked.
