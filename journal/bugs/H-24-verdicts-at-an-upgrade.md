# H-24 An upgrade could change the kept verdicts of the last 15 s

**How it showed.** By reading, and then in a test whose new rules refuse a site: the export listed as refused some reports that had been acknowledged as accepted.

**Cause.** The stretch that is open at an upgrade is closed by the new program, which judged its earlier records again.

**Fix.** A replica keeps the verdicts of its unsealed records, and saves them like its unsealed tracks: when it stops, and when a peer asks. The writer
that closes the stretch gathers them from every node, and judges only the records that no node has verdicts for.

**Still open** if every node is killed, and not stopped, before an upgrade, and at the upgrade from a program that did not save them. The verdicts are then
on no disk, and the rules that gave them are gone. To log each verdict would put a second majority write before every acknowledgement. No report is
lost, but up to 15 s of them have the verdicts of the new rules.

**Cost.** A new small file, `unsealed.verdicts`.

**Tests.** `TestRecordsThatAreUnsealedAtAnUpgradeKeepTheVerdictsThatWereGiven`; `TestVerdictsOutlastAKillJustBeforeAnUpgrade` is marked.
