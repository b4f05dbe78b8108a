# W-13 An upgrade stopped the sector when the watch held too much

**How it showed.** After a zone had been redrawn 400 times, or one site had reported 8,192 vessels with long names, an upgrade never ended: "a record of 19115950 bytes is too large".

**Cause.** The handover had to fit one record, and only its list of ids could be cut down.

**Fix.** A handover of over 4 MiB is logged in parts, and the restart record lists their digests. A replica reads the parts back from the log or from history. Nothing is cut down any more.

**Cost.** A new form of rules record, which the first version takes for a tick. That version cannot read a handover in parts, so a sector with one cannot go back to it.
Nor can it log one: a sector of that version whose handover is too large takes the new rules only once its last node has been upgraded.

**Tests.** `TestAnUpgradeGoesThroughThoughAZoneWasOftenRedrawn`, `TestAnUpgradeGoesThroughWhateverTheWatchHolds` and `TestALargeHandoverIsLoggedInPartsAndNeedsThemAll`.

**Attacked.** Handovers of just over 4 MiB to 40 MiB, of random bytes and of parts that are all alike, had their parts shuffled and logged twice. Each was read back whole. This did not run on real nodes.
