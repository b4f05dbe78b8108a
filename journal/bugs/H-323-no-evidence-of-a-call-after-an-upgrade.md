# H-323: After an upgrade, no evidence could be made of a time when a repeated call was open

**Found by** an independent test of the administrator's tools.

**How it showed.** The export broke off at every node, and a genuine one failed `verify --cluster`. So did an export that began within an outage.

**Cause.** The fix of [W-226](W-226-replay-lacks-later-calls.md). How a call then stood is only in that second's memory, which cannot be recomputed under new rules. The list said `complete_from_ms`, and evidence took that for missing alerts.
A book that had dropped the alerts of that time ended alike, since only a recomputed second was tried.

**Fix.** Such a list now has `as_raised` if no alert is lacking, and evidence takes it. Where the second cannot be recomputed, dropped alerts and acts come from the next checkpoint.

**Test.** `TestAReplayOfASecondThatCannotBeRecomputedHasEveryAlertAsItWasRaised`. The finder's script passes, with the upgrade and with the outage.

**Cost.** A new field. Such an export lacks the later positions of a call that was raised before it begins.

**Of the same kind,** `/v1/tracks/ID?at_ms=` gave the present fate of a vessel as that of such a second. It now has `complete_from_ms` (`TestAReplayKnowsAVesselThatWasLostThen`).

**A bug of that fix (H-330),** found by an independent test of it. A call that was raised outside an area, and repeated from inside, was silently left out of its evidence. A list with `as_raised` now ignores the area (`TestAReplayOfAnAreaListsAnAlertThatHadSailedIntoIt`), so such an export has alerts that it does not need.
