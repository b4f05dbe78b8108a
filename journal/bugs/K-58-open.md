# K-58 An upgrade changes the marginal alerts of the next 20 s

**Found by** the test of dropping the cache.

**How it shows.** On `small+hulls+incidents`, 9 of the unbroken run's 53 alerts are not raised, and 5 others are. None that had been raised is lost.

**Cause.** New rules take the tracker's vessels from a `Fleet`, and not its whole memory, so doubtful pieces of hulls differ for a while.

**Tried.** [The single snapshot](../one-snapshot.md) has six steps of carrying more. Only the whole memory gives the same alerts, and other rules cannot read that.

We then put parts of the old memory back after the import, in a patched build:

| put back | not raised | others |
| --- | --- | --- |
| nothing | 9 | 5 |
| what is known of the sites | 9 | 4 |
| each site's running state | 5 | 11 |
| every field of the vessels and their local tracks | 6 | 4 |
| the last two together | 0 | 0 |
| for scale: the cache is kept, and one scan is left out | 0 | 0 |

So a fix must store nearly every field of the tracker for all later rules, which was not built. The watch is not at fault: wherever the alerts differ, the tracks do, as in a hull's sources or velocity.

**Test.** `TestDroppingTheCacheChangesNoLaterAlert`, marked.
