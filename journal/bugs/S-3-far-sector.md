# S-3 An accepted report was never shown if it lay beyond the next sector

**How it showed.** A site reported a vessel two sectors away. It was accepted eight times, and no picture showed it. `fuse` did show it.

**Cause.** A replica started couriers only for the sectors that touch its own.

**Fix.** There is a courier for every other sector. It and `fuse` both choose mail with `Mail.For`, and pack it with `Sack`. Mail is also
carried while no replica of the home is current, since reports are accepted then too.

**Cost.** One idle goroutine for each pair of sectors.

**Test.** `TestAnAcceptedReportCountsInASectorThatIsNoNeighbourOfItsSite`, `TestTheFinalsOfThreeSectorsAreThoseOfFuse`,
`TestMailIsCarriedWhileNoReplicaIsCurrent`.

**Attacked.** Three nodes took 50 s of `borders`, with 200 vessels in the strait and 125,000 reports by mail. All 350 finals had the digests that offline fusion makes of the export.
Offline, in 40 s of the whole scenario, three sectors left the same 131 of 8,628 labels unlisted as one sector did, and none was a broadcast. `TestBordersKeepNoAcceptedLabelOutOfThePictures` holds that.
In `bay+real` on five sectors, two sensors' labels of 8,728 were unlisted that one sector lists, and one the other way round.
Under 12 faults on three sectors (seed 4101), and under three divisions and two kills (seed 4102), `coastpic faults` found every promise of safety kept, and every accepted broadcast shown.
