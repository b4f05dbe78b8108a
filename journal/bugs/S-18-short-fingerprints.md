# S-18 A report with other values could be called a duplicate

**How it showed.** A search found two reports, 20.8 km apart, with one fingerprint. The second was answered `duplicate`, which says that it is saved.

**Cause.** The ledger kept 32 bits of each report's values.

**Fix.** It keeps 64.

**Cost.** Four bytes for each report of the last two minutes, which is about 60 MB on the full coast. The ledger's files in history have a new form, which their seals name.
A node that finds the old form rebuilds its ledger from the records, so the first start after an upgrade is slower.

**Test.** `TestAReportWithOtherValuesIsNeverCalledADuplicate`.

**Attacked.** Each value of a report was changed by its least step, and texts and speeds were exchanged. None was called a duplicate.
With a `ve` of exactly 1.787e-197 the hash ignored `vn`, since it multiplied them. It now adds the factors too (`TestNoValueOfAReportHidesAnotherFromItsFingerprint`), which costs a few nanoseconds a report and gives the ledger's files a new form again.
A site could still work out two of its own reports with one fingerprint, as with any 64 bits that have no secret key.

**The key.** Each process now draws a secret, and each line of the ledger names the one that it was made with. A repeat is fingerprinted with the secret of the report that it repeats.

| option | why, or why not |
| --- | --- |
| SHA-256, cut to 128 bits | it doubles the ledger, and costs several times the 38 ns of today's hash (not built) |
| one secret for the cluster | it needs a new record, a moment from which it counts, and a place in backups |
| **a secret for each process** | eight bytes a scan. Replicas' verdicts differ only by a chance of about 2⁻⁶³ a conflict |

`coastpic fuse` has no secret, so a recording can still be forged against it.

**Tests.** `TestTwoReportsThatAreForgedForOneSecretDifferUnderEveryOther`, `TestAForgedReportIsAConflictAndARepeatADuplicateUnderAnyMixOfSecrets`.
