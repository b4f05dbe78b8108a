# K-22 A flooding site hid calls that only it heard

**Found by** a review of the limits on alerts.

**How it showed.** After 28,000 callers from one site, its next MAYDAY got 200 and raised nothing.

**Cause.** A caller for whom there was no room among the conditions was dropped.

**Fix.** It gets its alert, in a room of 4,096 whose oldest is ended. The first 20,000 are never ended so, or a flood would end a true call from before it.
Reports repeat a status every second, so the watch keeps hashes of those that it has raised, for ten minutes and up to about a million. The newest 4,096 such callers' tracks are flagged too.
We did not refuse the calls: the site would have kept the true one until the flood had lapsed.

**Tests.** `TestAFloodOfCallsHidesNoCallerWithoutATrack`, `TestAShipThatOnlyAFloodingSiteHearsIsFlagged`, `TestEachCallerOfAFloodRaisesOneAlertAndEndsNoneFromBefore`.

## The flood then ended a true call, and a quarantine refused one

**Found by** a review of that fix. On three real nodes, 60,000 calls from one site and 30 from a quarantined one left 35,935 with no open alert. Only the count `dropped` told of those that had left the list.

**Cause.** Both rooms let their oldest go, and nothing stood for what had gone.

**Fix.** No finite list holds every call, so what leaves is folded into one emergency for its site (`alerts/folded_calls.go`). That stays open until it is acknowledged, comes first in every list, and gives the range from which history lists each call. The console reads them from its row.
The same run now finds all 60,031, also after all nodes were killed. Four more of the kind went with it:

- Acknowledged calls took the room of outstanding ones. They now have their own.
- A call could be raised and dropped within one step, so that no second's book had it. Calls are now dropped as the next step begins.
- A caller that began in a flood could be ended though an honest site had since heard it.
- A quarantined site's calls were refused. It now has 16 open callers, and its others are folded. They flag no track, so it still has no part in the pictures.

Calls with the commonest words are folded first. That keeps a true call in its own row when a faulty site repeats itself. A hostile site can vary its words, and then only the fold helps.

**Cost.** A quarantine no longer silences a site: removing it does. A sector can keep three or four times 8,192 ended calls. Reading 8,000 folded calls took up to 4 s, and needs history.
A quarantined site's reports stay `invalid`, so a ship that only says "aground" by its status raises nothing through it (W-488).

**Tests.** `alerts/folded_calls_test.go`, `TestACallAmidAFloodStaysListedUntilItIsAcknowledged`, `TestAQuarantinedSitesCallIsRaisedAndARemovedSiteIsToldThatItsIsNot`, and "a quarantined site's flood is folded" in `console/tests/calls.spec.ts`.
