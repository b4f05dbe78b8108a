# L-17 After an `admit` gave up a division's records, other nodes counted from the wrong one

**How it showed.** A division was agreed, and n3 went down before it was made. n1 and n2 made it, and were lost. After `admit`, n3's log reached the division at another sequence.
When n2 returned, it never became ready: "no replica has offered a checkpoint under this node's rules".

**Cause.** A node notes the sequence of a division once, and numbers all of the new half's records from it. Nothing ever corrected that. A gateway also asks for a scan's verdicts by that number.

**Fix.** A replica of the sector that divided holds the note against its chain, whenever that is whole and has grown. Any other node holds it against what those replicas tell it.
If they differ, it corrects the note and starts a new process (`archive/forks.go`).

If the `admit` gave up the agreement to divide itself, the nodes that had seen the division kept it, and told the others of it. Now a replica whose log has passed a division's time without making it takes it back.
Every node hears of that, keeps it in `divisions.json` so as never to learn it again, and starts a new process if it had made it. The new half's history is moved to `given-up-history`, and the sector can be divided again. If its old log has lost its majority, that needs an `admit` too, and `divide` says so.

**Cost.** Such a node starts itself again, and a gateway may do so more than once while a returning node is being corrected. Until the first stretch after the division has closed, which is some 15 s, it may count wrongly.
What the new half logged is given up with the division. There is a new field in `divisions.json` and in the news of the sites.

**Tests.** Those in `archive/forks_test.go`, and `TestADivisionWhoseAgreementAnAdmitGaveUpIsTakenBackOnEveryNode`. `make operations` has the first case as "admit a lost division", and `TestOperationsLeaveAGatewayTheRightVerdicts`.
