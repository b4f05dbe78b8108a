# S-230: If all nodes fail just after a division, finals can say `unheard`

**Found by** the checker's new row. D79 promises none.

**How it shows.** In seed 71154 the power fails 0.7 s after a division, and the first four finals of the halves say `unheard`. No timeout is logged. Seed 71205 has one such final.

**Cause.** Neither the power cut, nor a neighbour that was not yet awaited, as we had guessed. A site had been quarantined and released within one second.
The new half heard of both, found that its finals had not seen the quarantine, and took it for missed. No step anywhere had seen it.

**Fix.** A standing that another overrules from the same second is never missed. It costs nothing.

Seeds 71030, 71057, 71102 and 71173 broke the row too, and passed after the fixes of divisions and mail. Seed 70019 was the checker's fault: it took a final that it had not read for one that heard all.

Seeds 71154, 71205, 75017, 75039, 75051 and 76053 now keep the row, and so do the fresh seeds 81001 to 81040.

**Tests.** `TestNoFinalSaysUnheardAfterABriefOutageOfAllNodes`, and a case of `TestLateMailLeavesFinalsUnheardOnlyIfItCanHaveChangedThem`.
