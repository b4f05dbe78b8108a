# H-602 A restored node that had waited a minute for the others was ready without the last acts

**Found by** an independent test of H-435's fix.

**How it showed.** Three nodes were restored, and the third started 65 s after the others. Those two then answered 200 `{"zones":[]}` for about half a second, while `/readyz` said ok.

**Cause.** A node waits for its sectors to copy the backup's last acts for at most a minute. That was counted from the start of its process, but no sector runs until every node has come and the cluster is founded.

**Fix.** A restored node counts the minute from when it first knows of a current replica. Other nodes count as before, so that one that starts during an outage takes reports as soon as any sector is back.

**Test.** `TestARestoredNodeThatWaitedLongForAnotherNeverAnswersWithoutTheLastActs`.

**Cost.** At a restored node, `/v1/sites` and `/v1/coast` get 503 until the cluster is founded, however long that takes.
