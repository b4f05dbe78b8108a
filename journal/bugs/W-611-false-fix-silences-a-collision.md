# W-611 A stopped ship's false broadcast silenced its collision alert

**Found by** an independent test of T-491's second fix, which caused it. No release had it.

**How it showed.** Three radars held a stopped ship, whose broadcast was 1.5 km off. Another ran into it with no alert, on 4 seeds of 4.

**Cause.** The ellipse reached any slow fix, however far. With a sigma of 750 m, the track counted as all but lost.

**Fix.** That widening is undone. Through `fuse`, the alert comes 48 to 53 s ahead on three seeds.

**Cost.** T-491's yacht again leaves its ellipse and `bound_m`. A limit to the widening was not tried.

**Test.** `TestAStoppedShipsEllipseDoesNotReachItsFalseBroadcast`.
