# Bugs found

Each bug that could have lost data or given a wrong answer, how it showed, and what now guards against it.

## History

- **No checkpoint that held a report could be read back.** `Report` had `UnmarshalBinary` but no `MarshalBinary`, so gob
  wrote it one way and read it the other. Found by the first run of the archive's tests.
- **A replica could skip stretches, and nothing fetched them until the next scrub.** Its writer went on from a peer's newer
  file. With a month of history a scrub takes days, and two such replicas would have stopped the trim. Found by a test
  that missed a file. The trim now fetches what it needs, and a recovery starts the scrub afresh.
- **After a change of rules, a repeat over 15 s old was `late` and not `duplicate`,** but only on replicas that had not
  restarted since. The region was begun anew from 15 s of log. It now reads two minutes of history.
  `TestHistoryGoesOnUnderNewRules` found it.
- **In the half minute after a change of rules, an export called every report from just before it `accepted`.** The replica
  had passed over them, and no refusal was on record. Found by reading; the same test guards it.
- **A node with an empty disk and silent peers gave a short export with status 200, and 404 for kept pictures.** Both are
  503 now. Found by reading; `TestANodeThatLacksHistoryAndIsCutOffSaysSo`.
- **Deleting the history on every node stopped the trim for good,** until the disks filled. Found by reading;
  `TestARegionGoesOnWhenItsHistoryIsDeletedEverywhere`.

## Nodes

- **A cluster that had been overloaded for some seconds did not recover,** and reports that could have counted became late.
  Found by accident under the full coast: see [overload.md](overload.md). `flow_test.go` and `window_test.go` guard it.
- **An export from a replica that lagged a little could leave out an acknowledged report.** It now waits for a tick of its
  own. Found by reading; no test makes a replica lag for it.

## Under faults

These were found by the checker ([fault-checking.md](fault-checking.md)).

- **After a power cut on all three nodes, two or three called their logs damaged, and the cluster waited for ever.** Nothing was
  lost. In a quiet region all that the last snapshot had synced was trimmed, so the stream's one block held only a mark of that
  sequence and an unsynced, torn tail. The scrub looked for a message that reached the snapshot, and found none. It struck 3 of
  14 clusters, and only on a real file system: the block ended in zeros up to a page. The mark now counts, but only the
  first, and only if it is the snapshot's own sequence, since a truncation leaves marks above live messages.
  `TestAPowerCutIsNotDamageWhenAllThatWasSyncedHasBeenTrimmed`.
