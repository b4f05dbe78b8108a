# S-700 When all the disks stalled, sectors missed each other's mail

**Found by** an independent test of the core. f74c4fe4 has it too.

**How it showed.** The disks of three nodes were frozen for 5 s. Both sectors timed out on each other as they thawed, so finals lacked acknowledged reports, and said `unheard` for 451 s. A pause of the same length did no harm.

**Cause.** A sector knew of its own outage only by a gap in its log's stamps. A leader with a stalled disk goes on stamping records, and commits them all at the thaw. The timeouts were then long overdue.

**Fix.** A replica that gets records over 1.5 s after their stamps takes that for an outage too, and waits for its neighbours as after any other. Only the logging of a timeout depends on it, so finals still follow from the log alone.

**Test.** `TestAStallOfAllTheDisksLeavesNoFinalUnheard`.

**Cost.** If all a sector's replicas are behind their log while a neighbour is down, its finals wait longer: up to 90 s after their second. Live pictures overtake them.
