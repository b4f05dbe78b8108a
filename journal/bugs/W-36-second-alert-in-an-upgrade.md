# W-36 An upgrade from bd2a8d3 can give a caller a second alert

**This bug is open.** No call is missed.

**How it showed.** Two sectors of bd2a8d3 were killed and upgraded while ten ships called for help. The six in the western waters, which the eastern sector's receiver heard, each got a second alert with no track.
Those ended a minute after the upgrade. The first alerts stayed open, with their ids and acknowledgements. One upgrade with the nodes stopped in turn raised none.

**Cause.** The sector that accepts a call raises it itself, unless the sector in whose waters it lies returns a receipt ([W-1](W-1-missed-distress-calls.md)).
New rules read the log again from the handover on, and bd2a8d3 returned no receipts. So each call of those last seconds looks as if its mail had been lost.
An upgrade from a program that returns receipts raises no second alert (`TestACallFromBeyondABorderKeepsOneAlertThroughAPowerCut`).

**Why it stays.** The accepting sector's log is the same whether that mail arrived or the power cut lost it. If it was lost, only this sector can raise the call.
It could wait for a receipt for the caller's next report, but a beacon sends only once a minute, and a call that nobody has raised would wait as long. That was not tried.

**What to do.** Acknowledge both. The one without a track ends by itself.

**Test.** `TestACallKeepsOneAlertThroughAnUpgradeFromAProgramThatReturnsNoCalls` is expected to fail.
