# L-17 After an `admit` gave up a division's records, other nodes counted from the wrong one

**How it showed.** A division was agreed, and n3 went down before it was made. n1 and n2 made it, and were lost. After `admit`, n3's log reached the division at another sequence.
When n2 returned, it never became ready: "no replica has offered a checkpoint under this node's rules".

**Cause.** A node notes the sequence of a division once, and numbers all of the new half's records from it. Nothing ever corrected that. A gateway also asks for a scan's verdicts by that number.

**Fix.** A replica of the sector that divided holds the note against its chain, whenever that is whole and has grown. Any other node holds it against what those replicas tell it.
If they differ, it corrects the note and starts a new process (`archive/forks.go`).

**Cost.** Such a node starts itself again, and a gateway may do so more than once while a returning node is being corrected.

**What is left.** A node counts wrongly until the first stretch after the division has closed and it has heard of that, which is some 15 s. And if `admit` gives up the agreement to divide itself, nothing takes the division back on the nodes that saw it.
That needs a replica that is down from before a division is agreed, and then the loss of the other two. It was read, and not run.

**Test.** Those in `archive/forks_test.go`. `make operations` has the case above as "admit a lost division", and `TestOperationsLeaveAGatewayTheRightVerdicts`.
