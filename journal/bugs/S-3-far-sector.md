# S-3 An accepted report was never shown if it lay beyond the next sector

**How it showed.** A site reported a vessel two sectors away. It was accepted eight times, and no picture showed it. `fuse` did show it.

**Cause.** A replica started couriers only for the sectors that touch its own.

**Fix.** There is a courier for every other sector. It and `fuse` both choose mail with `Mail.For`, and pack it with `Sack`. Mail is also
carried while no replica of the home is current, since reports are accepted then too.

**Cost.** One idle goroutine for each pair of sectors.

**Test.** `TestAnAcceptedReportCountsInASectorThatIsNoNeighbourOfItsSite`, `TestTheFinalsOfThreeSectorsAreThoseOfFuse`,
`TestMailIsCarriedWhileNoReplicaIsCurrent`.
