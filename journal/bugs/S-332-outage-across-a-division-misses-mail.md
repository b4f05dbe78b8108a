# S-332 An outage of all nodes that spans a division misses mail (open)

**Found by** the fix of [S-104](S-104-outage-across-a-division.md), and again by an independent test of the core. It was listed with S-230, whose cause proved to be another.

**Cause.** Both halves cut the whole's last finals, after their logs have parted. Those must be the same in both, so they cannot wait for a third sector's mail (`endWaitsBy`).

**Considered, and not built.** To put the division off past the outage needs the directory to agree on a new time while the log runs on. To let one half make those finals needs a handover in place of the fork.

**Test.** `TestAnOutageThatSpansADivisionMissesNoMail`, marked.
