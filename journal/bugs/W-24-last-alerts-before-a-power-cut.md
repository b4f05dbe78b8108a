# W-24 An upgrade by a power cut lost the last alerts that were not of distress (open in part)

**How it showed.** Every node was killed, and started with a program that had new rules. An alert of the last 20 s, other than of distress, was gone unless its cause had lasted.

**Cause.** The handover on disk is up to 20 s old, and alerts were kept nowhere else that new rules can read.

**Fix.** It has two parts, which [H-24](H-24-verdicts-at-an-upgrade.md) and [S-21](S-21-no-finals-before-a-full-stop.md) share.

- What a replica has made of the log's tail is jotted down before it is served (`cluster/jotter`). Here that is each second's alerts, with their vessels' labels. Whoever logs the handover adds them to it, so they keep their ids and acknowledgements.
- What no node has jotted down, the new rules work out again in an **epilogue** (`sector/epilogue.go`): a second sector that takes over at the handover itself, and reads as far as the old rules did.
  That covers the last half second before a power cut, and an upgrade from bd2a8d3 or f295aa3, which jot nothing down. A vessel with an inherited id no longer counts as young, or the watch would pass it over for 5 s.

**What an older program leaves out of reach.** It had those alerts only in memory, and they rest on minutes of tracks that only its rules could draw. The epilogue begins with no such past.
So it raises again what 20 s of reports show, such as an entry into a zone, and perhaps under a new id. It cannot raise one that needs a longer past, such as a switch-off, until its cause has lasted that long again.
`TestASwitchOffOutlastsAKillOfAProgramThatNotesNoAlerts` is expected to fail.

**Cost.** A line a second in `handover/alerts`, and new fields in the handover and in a replica's status. After a kill of an older program, the first picture waits for up to 20 s of steps.

**Tests.** `TestAnAlertThatCameAfterTheHandoverOutlastsAPowerCut`, `TestAlertsAfterTheHandoverKeepTheirIDsAndAcknowledgements` and `TestAnUpgradeAfterEveryNodeIsKilledKeepsTheLastAlertsAndCutsTheLastFinals`.

**Attacked.** If the sector had divided since its handover, the epilogue gave it the other half's alerts back, so a distress call was listed twice.
The division now acts on what the epilogue finds (`TestAnUpgradeJustAfterADivisionLeavesEachHalfOnlyItsOwnAlerts`).

**Closed.** The kept program raises the same alerts again, and the watch's whole memory lasts ([one snapshot](../one-snapshot.md)). `TestASwitchOffThatIsBeingProvedOutlastsAnUpgrade`. What a killed bd2a8d3 never stored cannot be had.
