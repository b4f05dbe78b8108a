# L-22 A division that fell due during an upgrade left half the coast without a sector

**How it showed.** A division was agreed, and every node was killed before it was made. They were started with new rules after its time. They became ready, and answered every scan of the eastern site with 503.

**Cause.** A replica notes a division just before it applies the first record at its time. Replicas that wait for new rules apply none. The sector that took over passed the division while it read those records, and so gave up half its sites, but no node heard of the new half.

**Fix.** That reading notes a division too (`noteFork` in `archive/divide.go`). The new half then begins from the last checkpoint of the whole, as after a restore ([W-9](W-9-restore-under-new-rules.md)).

**Cost.** None to a running cluster.

**Test.** `TestADivisionThatFallsDueDuringAnUpgradeIsNoted`. The case was run again on three nodes, and both halves took and exported their scans.

**Attacked.** Nodes were killed and upgraded in turn, the second of them 0.7 s before the division, and then each was emptied in turn. Both halves served, and exported every report.
