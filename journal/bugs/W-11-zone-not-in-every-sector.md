# W-11 A listed zone was not in force in every sector

**How it showed.** Of 73 zones confirmed around a division, 23 raised nothing in the new half. An acknowledgement at such a moment was answered 200, with an alert that lacked it.
A write that reached one of two sectors got 503, yet its zone was listed as in force. Two changes of one zone at once left the sectors with different ones.
A note that was changed while a sector was down was confirmed without it.

**Cause.** The desk logged an act in turn, in sectors that it had chosen earlier, and each ordered acts by its own log.

**Fix.** An act carries an `order`, above that of every act that had been confirmed, and each book keeps its acts in that order. A write is confirmed once every sector that it concerns shows it.
Each also says which sectors have divided from it, and the act is logged in those too. Every 2 s, each sector's leader logs the acts that other sectors have and it lacks (`desk/finish.go`).
Until then, the list of zones names the sector in `missing_sectors`.

**Cost.** Notes, merges and splits now get 503 while any sector is down, as zones already did. Acts have the new field `order`, and nodes ask each other on a new subject.
A write that the first version left halfway has no order, and is not finished. The list of zones shows such a one, and drawing the zone again cures it.

**Tests.** Those in `internal/cluster/desk/save_test.go`, `TestAZoneThatIsDrawnDuringADivisionHoldsInBothHalves` and `TestAWriteThatStoppedHalfwayIsFinishedWhenItsSectorReturns`.

**Attacked.** The seeded storms write through outages and divisions, and give some writes up halfway. After each squall every sector had the same zones as the confirmed acts gave, and every acknowledgement was on its alert.
