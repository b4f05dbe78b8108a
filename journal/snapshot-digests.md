# Replicas compare their snapshots

**Problem.** A replica that starts from another's snapshot takes any error in it along, and then votes for it ([K-1000](bugs/K-1000-an-error-won-the-vote.md)). Pictures may not show an error for any length of time.

| option | |
| --- | --- |
| discount a vote that began just before the first difference | kept, for bookmarks. Alone it covers only errors that show within 15 s |
| every replica computes | half as many cores again, and a restart still takes a peer's snapshot |
| compare the snapshots' bytes | gob writes maps in any order, and numbers types as each process meets them. Another encoding would change what is stored |
| **a digest of the state, made as the snapshot is written** | kept. The trackers' memories are hashed as they stream by, and the lasting part by a walk that ignores order |

**What the digest leaves out.** We first hashed all of the lasting part, and compared 348 snapshots in simulated storms, divisions and blackouts. The trackers' memories never differed. But 91 snapshots did, all in `Mailbox` (`Skipped`, `Tries`, `ReleasedMs`, `Outage`), `Pasts` or `EarlierNotices`.
We take those to depend on the snapshot that a sector began with, and did not trace each. They are left out, so an error in them is still found only when a picture shows it.
A new field of `Lasting` is hashed unless it is left out too. If it can differ between sound replicas, they log "replicas have computed different snapshots", and one stands down.

**When two differ** both go on serving. To withdraw, as for pictures, would hide every vessel for a difference that no picture has. The recorder begins before the first snapshot that differs, and a majority stands the odd one down.

**Not covered.** The recorder cannot go back beyond the log, which keeps 80 s at most. If it was away for longer while the two differed, it starts from the snapshot of one of them.
