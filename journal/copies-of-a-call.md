# One alert stands for another only if it says as much

**The problem.** Each sector that accepts a call raises it at once, and lists fold the copies. Sectors knew different parts of a caller's calls, and the folding guessed.
With no fault, a new MAYDAY was folded into an acknowledged one (W-220), and under random calls 18 callers of 36 had two open alerts (W-228).

**Options.** Only the last was built.

| | against it |
| --- | --- |
| One sector raises each call | A slow neighbour looks like a dead one (W-49) |
| An alert's id is a digest of its calls | Two sites hear one call some milliseconds apart, and each sector raises it before the other's letter comes |
| Acknowledgements go by mail | A list must be right before that mail comes, so it needs the folding anyway |
| **Every sector gets every call, and alerts say enough to be compared** | More mail, and two more fields |

**The design.** An alert lists its `calls` and `statuses`. Its `after_ms` is when the same call last ceased, by a cancellation or a lapse.
- A later alert is folded into an open one that is as grave, has all that raised it, and is from after its `after_ms`.
- A copy ends in the list when a later alert has all that it shows. Statuses are too many to mail everywhere, so its own sector may never learn of the news.
- A copy's acknowledgement counts for the others only if that copy says as much.

**What failed.** The random test found the first three.
- Two sectors that renewed in one second gave their copies one id. The list then took the end of one for the end of both, and a ship adrift had no open alert. The id now includes the sector.
- One time of ceasing for each caller: the lapse of an old status made an unrelated DSC call look new. There is now one for each kind.
- A cancellation's copy came back as a caution once its words had lapsed from the open alert.
- We first let any status in `latest` stand for a later alert. A sector without the track takes "aground" under way for a caution, and only adds its words. That hid the true emergency. The load on real nodes found it, since the test's ships lay still.
- A copy that ended only in the list kept its `latest`, which its own sector went on moving: an ended alert was listed at two places (seed 650099). It now stands as it was raised, where the later alert found the caller.

**Lost letters.** Only one sector may hear a cancellation, and only another the next call. So notices [repeat the calls that stand](bugs/W-262.md).

**Tests.** `TestRandomCallsAreListedAlikeOnOneSectorAndOnTwo` gives both the same calls, cancellations, statuses and acknowledgements, and compares the lists after each.
`TestWhateverMailIsLostEachCallIsListedUntilItIsAcknowledged` loses letters at random. `-call-seeds` says how many stories each tries.
