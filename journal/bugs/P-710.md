# P-710 One version has two compact forms

**Found by** an independent test of the clients, whose Go readers compared their frames while nodes were killed and paused. f74c4fe4 has it too.

**How it shows.** A node that had just restarted gave sigmas of 69.12 and 17.628 m, where the others gave 69.05 and 17.605 for the same version. Live streams differed so too, for a second or two after a restart or a pause. Only the sigmas differed, and the JSON was the same everywhere.

**Cause.** A compact frame that is not in a node's window is made from history's stored tracks (`lookUp` in `internal/cluster/watch/answer.go`), so its ellipse is rounded up twice.

**Fix.** Live frames are made from tracks that are rounded as history's are (`shown.AsKept`).

**Cost.** Every sigma in a frame is 0.1% larger. The ellipse that consoles draw is `cov` less `extent`, so a sharp track with a large extent grows more: 5.4% for one in the browser's test, which allowed 3.
That test now demands that the drawn ellipse holds the exact one in every direction, and exceeds it by no more than 3% and history's rounding. To give the extent that rounding back would change stored tracks, against which old evidence is verified.
Its first form sampled 32 directions, and so would have passed an ellipse of 300 by 5 m whose minor axis was 19% short. It now also takes the tightest.
Rounding 12,100 tracks took 7.8 ms on a busy machine (`BenchmarkRoundingAsHistoryDoes`), once for each frame.

**Test.** `TestAVersionHasOneCompactFormLiveAndFromHistory`.
