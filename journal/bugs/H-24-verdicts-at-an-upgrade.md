# H-24 An upgrade could change the kept verdicts of the last 15 s

**How it showed.** By reading, and then in a test whose new rules refuse a site: the export listed as refused some reports that had been acknowledged as accepted.

**Cause.** The stretch that is open at an upgrade is closed by the new program, which judged its earlier records again.

**Fix.** A replica jots each record's verdicts down before it gives them (`archive/given.go`), so a kill takes none. The writer that closes the stretch gathers them from every node,
and judges only the records that no node has verdicts for. A first fix saved them only when a node was stopped.

**Upgrades from bd2a8d3.** That program saved none, and none can be had from it. They are not needed: it admits reports by the same rules and limits as this one, so the replay gives the verdicts that it gave.
The one difference is [S-18](S-18-short-fingerprints.md): one conflict in four billion was a duplicate to it. The same replay covers the half second that a power cut can take, for as long as those rules stay as they are.

**Cost.** One write to `handover/verdicts` for each scan, before its answer. Nothing waits for that to be synced.

**Tests.** `TestRecordsThatAreUnsealedAtAnUpgradeKeepTheVerdictsThatWereGiven` and `TestVerdictsOutlastAKillJustBeforeAnUpgrade`.

**Attacked.** Clusters of bd2a8d3 and f295aa3 were stopped, and killed, all at once under traffic, and upgraded. Each exported every acknowledged report once, as accepted (`TestAnEarlierVersionIsUpgradedAllAtOnce`).

**Attacked.** By reading only: torn lines, a kill between two pages, a full disk, and sequences that an `admit` gives to other records. Nothing was found.

**Attacked.** A lone replica was killed three times in a row and then upgraded, at each of 17 successive seconds, so in every part of a stretch. It kept every verdict, and the tracks that it had shown.
