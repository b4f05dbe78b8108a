# H-231: Under overlapping faults, a node once denied an old picture

**Found by** simulated seed 72093, in one run of five.

**How it showed.** n4 had started 0.8 s before from an old image. n3 was dead, and n2 just back from a cut. A division was 24 s old, and its new half had no majority.
Asked for the newest revision of a second from before the division, n4 answered 404.

**Cause.** Not traced. That code lacked the fixes of P-102 and [H-230](H-230-a-new-half-denied-stored-pictures.md), each of which removed a wrong 404 on this path.

**It no longer shows.** With those fixes the seed passed 20 runs of 20, and 300 fresh seeds gave no such answer. So one of them probably mended it. We have not shown which, and a seed does not fix a run.
