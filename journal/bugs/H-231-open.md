# H-231: Under overlapping faults, a node once denied an old picture (open)

**Found by** simulated seed 72093, in one run of five.

**How it showed.** n4 had started 0.8 s before from an old image. n3 was dead, and n2 just back from a cut. A division was 24 s old, and its new half had no majority.
Asked for the newest revision of a second from before the division, n4 answered 404.

**Cause.** Not traced. That code lacked the fixes of P-102 and [H-230](H-230-a-new-half-denied-stored-pictures.md), each of which removed a wrong 404 on this path.

**Test.** None shows it.
