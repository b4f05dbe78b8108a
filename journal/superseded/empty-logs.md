**Superseded** by [raft](../raft.md). The last commit with this mechanism is b2cc901.

# Whose vote counts, when its log is empty?

Raft needs voters that never forget. The [gate](old-disks.md) deals with a node that has lost its disk, for the logs that it knows of. But logs are also
made by splits, and moved between nodes, and each of those leaves some replica empty with no disk at fault. JetStream cannot tell the two apart, so it
ignores an empty log's vote unless every member has voted. That rule was wrong for us in both directions, and it took six attempts to see how.

## How we knew
`coastpic faults --splits`, seed 103, never recovered. Node c was away while a split made a log, and then b lost its disk. b waited at the gate for a write
in that log, and a could not be elected with c's empty vote.

## Attempts

| | the idea | what happened |
| --- | --- | --- |
| `170c0ea` | a node *vouches* for a log of which it never had an entry, so that its vote counts | **lost records,** in 4 runs of 24. The gate knew of new logs only from beats, so b could pass without that one, and b and c elected an empty leader |
| `37163bd` | nobody vouches. The gate passes over a new log until all its replicas have had it, and a split waits for that | **lost records,** in 4 runs of 64 of its own test. We had run that test three times, and CI found it |
| `73092c8` | the metadata's leader tells the gate which logs exist, and the barrier covers them all. A sound node vouches for a new log | 96 runs of 96. But a move could still leave two running replicas without a leader, in 9 runs of 10 |
| `bdf6456` | a sound node vouches for any empty log | **lost records,** in 8 runs of 8 of a new test. A node that has dropped a log has forgotten it, though its disk is sound |
| `9133359` | and a log returns to a node only once nobody can take that node for an old member | **still lost records,** in 4 runs of 20: it took the members from beats, which were a move behind. And a lost disk could do the same as a dropped log |
| `5115b83` | the members come from the log's leader, and a node that has lost its disk fences whoever missed a move | kept |

The second was our worst guess. We took JetStream's rule for a second lock, without reading when it applies. It lapses in any group whose making a node sees
as it happens, and for the member that the metadata prefers as first leader. An emptied node replays the metadata, and so sees every group being made.
That loss could touch only a log that held no reports yet, since the split was still waiting. But its replicas then differed, and it could go on to be used.

## A member that missed a move
The fourth attempt's hole was older than vouching. With a part of the log copied back, the returning node's vote is not empty, and `55aa94b` lost
40 acknowledged records in 8 runs of 8:

1. n2 is cut off, and believes in n1, n2 and n3.
2. The log moves from n3 to n4, and n3 deletes it.
3. n2 is drained, and the log moves back to n3, which begins to copy it.
4. n2 returns, meets n3, and has two votes of the three that it knows.

| option | |
| --- | --- |
| the returning node refuses to vote for a log shorter than the one that it had | the right repair of Raft, but JetStream has no place to hook it in. Not built |
| nodes tell each other how far each log has committed, and one that is short of that does not campaign | `admit` can take a log back, and an old figure would then silence every candidate. Not built |
| refuse the move until every voter has been heard to know that the node left | built. `TestAnUnaskedMoveSurvivesTheDeathOfItsTarget` failed: of four nodes one is dead, and the log has nowhere else to go. Not committed |
| the same, but fence the absent node that is being replaced | kept. It restarts every store once, and only when a node died during one move and the next undoes it |

A member that lost its disk has forgotten too. As it copies the log, it replays old entries, and so for a moment believes in the old members itself.
A node that was moved out while away can then elect it, or be elected.

| option | |
| --- | --- |
| a node that was out of touch does not campaign until it is level with the metadata (`9133359`) | lost records in 14 runs of 16. A candidate that is muted goes on asking, and a muted node still votes |
| a Raft snapshot after each move, so that a copy starts beyond it | it needs no timing, but only JetStream's own goroutine can take one safely. Not built |
| fence every absent node that a move drops | it would restart every store at each such move, when a machine has just failed. Not built |
| the members note whom they saw dropped, and a node with a bad disk fences those that have not been heard to know | kept. The stores restart only if a disk is lost as well |

## `admit` could beat a sound node
With every node present, an override was taken at the first barrier that failed, as one does while the others are still starting. The empty disk then voted for a replica that lagged,
and acknowledged records were lost in 5 runs of 10, though the node that had them was there. Our first thought was a delay. But a delay only moves the race, and with one bad disk and nobody missing
a barrier is sure to come, so the override now does nothing then. The delay, 20 s, is left for when a second node is missing or in doubt.

## The stall that is left
b passes the gate with an empty disk, and a loses power before b has any entry. a is now the most suspect disk, and waits for a barrier. That needs the vote of b, which is doubted.
One run of 21 under random faults met it (seed 178), and a small test of it sticks on `55aa94b` too.

| option | |
| --- | --- |
| a doubted node counts as more suspect than any, so that a starts (`7fc5381`) | no stall in 40 runs. But if a is an image of its last 0.3 s and b has a part of the log, they outvote c: **records lost in 4 runs of 4.** Taken back (`5980241`) |
| a node that came in by a barrier vouches for its empty logs and the metadata | a sketch passed the tests of both the stall and the loss, 3 times of 3. But an empty disk takes the metadata's members from its configuration, so in a cluster that has grown two such nodes might elect an empty leader. Not committed |
| leave it to `coastpic admit` | kept for now: it costs time, and no answer |

The second is the way forward, once an empty node learns the voters from its peers. `TestAnImageOfTheLastMomentWaitsBesideADiskThatIsBeingRefilled` guards against the first.

## What we take from it
- Three passes say little of a test with an election in it. Run it forty times; they mostly sleep.
- Five of our seven mendings could lose records. CI found one. The others were found by somebody who had not written them, and aimed a test at the mending itself.
