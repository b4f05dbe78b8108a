# K-58 An upgrade changes the marginal alerts of the next 20 s

**Found by** the test of dropping the cache.

**How it shows.** On `small+hulls+incidents`, 2 of the unbroken run's 41 alerts are not raised, and 7 others are. None that had been raised is lost.

**Cause.** New rules take the tracker's vessels from a `Fleet`, and not its whole memory, so doubtful pieces of hulls differ for a while.

**Tried.** [The single snapshot](../one-snapshot.md) has six steps of carrying more. Only the whole memory gives the same alerts, and other rules cannot read that.

**Test.** `TestDroppingTheCacheChangesNoLaterAlert`, marked.
