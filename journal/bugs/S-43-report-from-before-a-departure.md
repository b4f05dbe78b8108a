# S-43 A revision could list a report from before its label left the sector

**Found by** the tester of the promises, with `faults --seed 5005 --calm --nodes 9` on three sectors with a loop.

**How it showed.** A label had one report in another sector's waters, and came back. Revisions 1 to 9 of that second listed its report from before, with no weight. Revision 0 and the final were right.

**Cause.** A revision is drawn from a later step, and asked about departures only if the strand was still superseded then.

**Fix.** It always asks.

**Cost.** One search for each source that is redrawn, where a site has departures.

**Test.** `TestNoRevisionListsAReportFromBeforeItsLabelLeftTheSector`. It failed first.
