# L-17 After an `admit` gave up a division's records, other nodes counted from the wrong one

**How it showed.** A division was agreed, and n3 went down before it was made. n1 and n2 made it, and were lost. After `admit`, n3's log reached the division at another sequence.
When n2 returned, it never became ready: "no replica has offered a checkpoint under this node's rules".

**Cause.** A node notes the sequence of a division once, and numbers all of the new half's records from it. Nothing ever corrected that. A gateway also asks for a scan's verdicts by that number.

**Fix.** A replica of the sector that divided holds the note against its chain, whenever that is whole and has grown. Any other node holds it against what those replicas tell it.
If they differ, it corrects the note and starts a new process (`archive/forks.go`).

If the `admit` gave up the agreement to divide itself, the nodes that had seen the division kept it, and told the others of it. Now a node takes it back once most replicas say that their log has passed its time without making it.
Every node hears of that, keeps it in `divisions.json` so as never to learn it again, and starts a new process if it had made it. The new half's history is moved to `given-up-history`, and the sector can be divided again.
This is only for a division whose new half has no history on any node that is present: see [L-23](L-23-new-half-ends-with-the-old.md).

**Cost.** Such a node starts itself again, and a gateway may do so more than once while a returning node is being corrected. Until the first stretch after the division has closed, which is some 15 s, it may count wrongly.
What the new half logged is given up with the division. There is a new field in `divisions.json`, in the news of the sites, in a replica's status and in the act.

**Tests.** Those in `archive/forks_test.go`, and `TestADivisionWhoseAgreementAnAdmitGaveUpIsTakenBackOnEveryNode`. At first that test kept a present node's copy of the new half, and wanted it given up, which is a loss. `TestADivisionStandsIfANodeThatIsPresentAtTheAdmitHasItsNewHalf` has that case again, and wants every report kept.
`make operations` has the first case as "admit a lost division", and `TestOperationsLeaveAGatewayTheRightVerdicts`.

**Attacked.** Four things broke, and are fixed.

- The next division made the same sector again, on the log that had been given up. Its scans and acts came back. If it had been trimmed, that half's exports failed for good.
  A node that returned after the next division brought a second log of that name, and never became ready. So an id is now used only once: the next is `s2-2` (`node/divide.go`).
  See `TestANodeThatSawADivisionWhichWasGivenUpReturnsAfterTheNext`, and the test above, which now also wants nothing back that was given up.
- Nodes that started again waited for the unused log until a second `admit`. Nothing waits for it now (`log/abandon.go`).
- One replica's word ended a sector on every node. With an empty disk and other bounds, a replica that took over before it had heard of a true division would have given that word.
  It now reads the divisions in the handover, and a majority must agree (`TestATakeOverUnderOtherBoundsKeepsADivisionThatTheNodeHasNotHeardOf`, `TestADivisionIsTakenBackOnlyOnTheWordOfMostReplicas`).
- By reading: a division that only a node without a replica knew of was never taken back. Every node now checks its own.
