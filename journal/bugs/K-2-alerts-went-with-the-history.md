# K-2 Alerts and acknowledgements went with the newest history

**Found by** the review of [the single snapshot](../one-snapshot.md).

**How it showed.** With `history` gone on every node and the logs whole, the sector began blank. Open calls for help and their acknowledgements were on no node.

**Cause.** Once the log is trimmed, the watch's memory is only in the stretches' snapshots.

**Fix.** Each replica keeps the lasting part of its newest snapshot beside its log. If history ends before the log begins, each logs its spare, and all go on from the newest. The pieces are those that the conversion of earlier releases used, now in package `loose`. To log the memory at every trim would need no file, but would add up to megabytes to the log every 15 s for a triple fault.

The first try left nodes unready for good: with a snapshot newer than the log's first record, the writer passed over records that no stretch had.

**Test.** `TestAlertsAndAcknowledgementsOutlastTheLossOfAllHistory`.

**Cost.** Each replica unpacks one snapshot and writes its lasting part every 15 s. The last 15 s before the loss are computed again without the tracker's cache, so a marginal alert of those seconds can differ.
