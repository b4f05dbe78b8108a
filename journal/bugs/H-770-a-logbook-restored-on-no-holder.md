# H-770 A logbook that is restored on none of its holders stays empty (open)

**Found by** an independent test of [H-632](H-632-an-empty-node-among-restored-ones.md)'s fix. b695ca21 has it too.

**How it shows.** One node of four is restored, though the guide asks for all, and the logbook's log is founded on the other three. Zones and history come back, and `status` passes. The logbook answers 200 without the backup's entries, for good.
So it does while the only restored holder is down, if that dies within 30 s of the founding. The backup still has them.
A new backup of only nodes that were left empty passes without them too, until they are logged.

**Cause.** Only a replica of the logbook logs its restored entries. A read gives the leader's page if no replica that had the backup can be reached.

**No fix was tried.** A node that does not hold the log would have to learn what that has already, or every restore of over three nodes would log the entries again.

**Test.** `TestTheLogbookComesBackFromARestoredNodeThatDoesNotHoldIt` is marked as expected to fail.
