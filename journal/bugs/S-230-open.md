# S-230: If all nodes fail just after a division, finals can say `unheard` (open)

**Found by** the checker's new row. D79 promises none.

**How it shows.** In seed 71154 the power fails 0.7 s after a division, and the first four finals of the halves say `unheard`. No timeout is logged. Seed 71205 has one such final.

**Cause.** Not traced, and no fix has been tried. The new half is back 2 s after the old one. With no timeout, some neighbour was probably not yet `Awaited`.

Seeds 71030, 71057, 71102 and 71173 broke the row too, and passed after the fixes of divisions and mail. Seed 70019 was the checker's fault: it took a final that it had not read for one that heard all.

Seeds 75017, 75039, 75051 and 76053 broke the row later, and were not read.

**Test.** `TestNoFinalSaysUnheardAfterABriefOutageOfAllNodes`, marked.
