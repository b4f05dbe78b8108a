# C-400 Across a partition, the console said that a sector had stopped

**Found by** the developer who mended C-311, as a lead.

**How it showed.** Two sectors on six nodes, cut from each other, and a browser that reached both. The console said that the other side's picture had stopped and that its nodes were down, though all of them were serving it.

**Cause.** It repeated one node's `/v1/nodes`. A node cannot tell a dead peer from one that it cannot hear.

**Fix.** The console also asks each node that is called down, and keeps only what all who answer agree on (`console/src/cluster/health.ts`). If it cannot reach them either, nobody can tell, so the banner says "or is cut off from here".

**Test.** "across a partition, no sector is said to have stopped" in `console/tests/sectors.spec.ts`.

**Cost.** Each console tries each node that is down, at most every 3 s.
