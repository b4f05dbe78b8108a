# S-71 Short or repeated outages of all the nodes left finals unheard

**How it showed.** Three sectors on three simulated nodes, 20 ms apart, were struck twelve times, with 7 s down to 0.4 s of running in between. One run of each:

| down for | killed | power cut |
| --- | --- | --- |
| 1 s | **unheard** | none |
| 5 s | **unheard** | none |
| 25 s | none | none |

**Causes.** The first was in the trace. The others were found by reading, and we did not measure each fix alone.
1. A final that was cut 0.9 to 1.5 s late was past its timeout, and not late enough for an outage. So each sector gave the others up at once.
2. A snapshot had only its own final's notice. The three before it may not have been delivered either, as when the sectors are catching up in step. After a restart they were gone.
3. A second outage replaced the first, and with it the longer patience.

**Fix.** A final that is cut over 0.6 s late counts its 0.9 s from then. A snapshot has four notices. An outage that begins while a neighbour is still expected extends the first.

**Cost.** If a neighbour dies just as the sector's own log stalls, one final can be out up to 0.9 s after t + 12 s. Snapshots of sectors with neighbours are larger by three notices, which we did not measure.

**Test.** `TestOutagesOfAllTheNodesInQuickSuccessionLeaveNoFinalUnheard`, `TestASnapshotHasEveryNoticeThatMayNotHaveBeenDelivered`, and the case "under two seconds" of `TestAnOutageOfAllTheSectorsChangesNoFinal`.
