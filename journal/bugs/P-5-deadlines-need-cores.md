# P-5 The deadlines are missed unless a node has cores and a disk to spare (open)

**How it shows.** On 2 cores the hard load takes nearly all of them, and pictures can be late with no fault. On 4, a silent node has cost a final 12.02 s.

**Cause.** Mostly processor time. Besides, a final is ready 10.8 s after its second, and a reader needs most of what is left to give up on a silent node.

**What was done.** Nothing yet. The waits have not been gone through.

**Test.** `TestTheHardLoadMeetsItsDeadlinesWithNoCoreToSpare`, which is marked, and runs only with `-full-load`.
