# S-230: After an outage of all nodes, finals can say `unheard` (open)

**Found by** the checker's new row, in about 3 simulated runs of 100: seeds 70019, 71030, 71057, 71102, 71141, 71154, 71173 and 71205. D79 promises none.

**Cause.** In 71102 all nodes are killed within 100 ms of a division. The others are not traced, and no fix has been tried.

**Test.** `TestNoFinalSaysUnheardAfterABriefOutageOfAllNodes`, marked.
