# K-65 An emptied node was ready before it had its history

**Found by** a review of the guides. A simulated node was ready with 87 files of 384.

**Cause.** By design, it was ready after 15 s if a majority had all history. An administrator who then took the next disk left one copy.

**Fix.** `/readyz` waits until the node has all that any node has. Only a move still ends sooner.

**Tests.** `TestAnEmptiedNodeIsReadyOnlyWithItsHistory`. As marked it could never pass, since at its rate the copy outlasts the harness's wait. It now looks each second.
`TestEmptiedNodesServeButAreNotReadyUntilOldHistoryHasFollowed` replaces one that demanded the early answer.

**Cost.** With a month of the full coast, `/readyz` fails for days after a new disk or a move. `/readyz?for=reports` is as it was.
