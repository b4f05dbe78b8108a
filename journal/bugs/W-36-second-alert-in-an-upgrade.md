# W-36 An upgrade from bd2a8d3 could give a caller a second alert

**How it showed.** Two sectors of bd2a8d3 were killed and upgraded while ten ships called for help. The six in the western waters, which the eastern sector's receiver heard, each got a second alert with no track.
Those ended a minute after the upgrade. The first alerts stayed open, with their ids and acknowledgements. One upgrade with the nodes stopped in turn raised none.

**Cause.** The sector that accepts a call raises it itself, unless the sector in whose waters it lies returns a receipt ([W-1](W-1-missed-distress-calls.md)).
New rules read the log again from the handover on, and bd2a8d3 returned no receipts. So each call of those last seconds looks as if its mail had been lost.
An upgrade from a program that returns receipts raises no second alert (`TestACallFromBeyondABorderKeepsOneAlertThroughAPowerCut`).

**Found by** the tester of the upgrade.

**Fix.** The accepting sector's log is the same whether that mail arrived or the power cut lost it, so it must be told. For 40 s after new rules take over, each notice lists the callers that have an open emergency (`AlertedCallers`).
A call that bd2a8d3 accepted in a neighbour's waters waits 10 s for that word, and is dropped only if it names the same label, or the same MMSI within a kilometre. Otherwise it is raised as before.
So a call is given up only for an alert that exists.

**Cost.** If bd2a8d3 lost the mail of a call in its last seconds, and the caller is not heard again, that alert comes 10 s after the upgrade instead of at once. A new field in notices, and one in pending calls.
A neighbour that takes over more than 10 s later, or 40 s earlier, still leaves a second alert, as any lost mail does.

**Test.** `TestACallKeepsOneAlertThroughAnUpgradeFromAProgramThatReturnsNoCalls` and `TestACallWhoseMailWasLostIsRaisedAfterAnUpgradeFromAProgramThatReturnsNoCalls`.
`TestAnUpgradeFromAnEarlierVersionKeepsWhatTheWatchHas` runs the old program itself, given `-earlier`. By a power cut it raised six second alerts with the fix switched off, and none with it.

**Second reader.** The marked test gave a new program's handover a log without receipts, which is lost mail and not bd2a8d3. Its successor has the same call and the old handover, and is stricter: it has two more calls, and says which sector has the alert.
