# W-10 Alerts vanished or ended at an upgrade, a skip or a border

**How it showed.** After a power cut and a new program, 15 of 15 man overboard alerts were gone. An upgrade ended the alerts of a site that was still silent, and of a ship that was still dark,
which also lost its MMSI. A ship that was not under command drifted over a border, and had no open alert.

**Cause.** The handover on disk is up to 20 s old, and lacked dark vessels' MMSIs. A neighbour did not know that a ship had once been under command.

**Fix.** New rules raise every call that the log has after the handover. A dark vessel takes its MMSI and particulars over with its id; from the first version's handover, one with an open alert takes its MMSI.
A notice marks the vessels that have an open alert of distress. A silent site's alert stays open by the fix of W-18.

**Cost.** New fields in handovers and notices. A notice now waits for the watch's last step.
For alerts of other kinds in a power cut, and for their ids, see [W-24](W-24-last-alerts-before-a-power-cut.md).

**Tests.** `TestAnUpgradeByAPowerCutKeepsEveryDistressAlert`, `TestACallThatCameAfterTheHandoverIsRaisedByTheNewRules`, `TestBlindWaterStaysOnTheListThroughAnUpgrade`,
`TestASwitchOffStaysOpenThroughAnUpgradeASkipOrAnOutage` and `TestAShipThatIsNotUnderCommandKeepsAnAlertAcrossABorder`.

**Attacked.** The seeded storms upgrade sectors from fresh and from old handovers, and lost no call. A ship that had switched off lost its MMSI and its alert at a border: [W-27](W-27-dark-ship-at-a-border.md).
A real upgrade from bd2a8d3 ended the alerts of the dark vessels that it renamed near a border ([S-30](S-30-ids-at-a-border-in-an-upgrade.md)), raised them again unacknowledged, and left their notes on the old ids.
The watch followed `was` only for a vessel of which it had a record, and a handover has none of a dark one. It now follows any id that the earlier rules showed
(`TestAnAlertAndANoteFollowADarkVesselThatNewRulesRename`, and `TestAnUpgradeFromAnEarlierVersionKeepsWhatTheWatchHas`, which needs `-earlier`).
