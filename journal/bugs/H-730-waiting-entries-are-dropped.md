# H-730 A node that stopped dropped the entries of the logbook that were waiting

**Found by** an independent test of the administrator's tools, by reading.

**How it showed.** Two nodes of three are down, and the third answers five requests for a change. It is then stopped or killed, and all are started. The logbook had none of the five (D18).
A node that was stopped in good health also dropped the count of a flood: 10 refusals of 30.

**Cause.** An answer waits only a second for its entry. The entry then waited in memory alone.

**Fix.** Four times a second, a node saves the entries that have waited a quarter of a second in `logbook-waiting.jsonl`, so that is done before their answers go out. When it stops, it adds the counts. Its next process logs them.
One may have reached the log unknown to the node. So each record now states an id, as those from a backup already did, and a reader takes each id once.

**What was rejected.** To save as the answer goes out would have let a stalled disk hold up an acknowledgement. To save the counts as they grow would let any stranger cause four synced writes a second.

**Cost.** About 55 bytes more in each record. Earlier releases read such records. A node that is killed still loses a flood's count of that minute, and one whose disk is lost or full loses what was waiting.

**Tests.** `TestEntriesThatWaitForAMajorityOutlastTheirNode` and `TestAFloodsCountOutlastsAStop` failed first. On three real nodes, all five entries now outlast both SIGTERM and SIGKILL.
