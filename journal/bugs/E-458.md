# E-458 E-423 remained on a feed that gives each sentence twice

**Found by** an independent test of the fix of [E-423](E-423.md).

**How it showed.** One bad fix still sailed a stopped vessel away.

**Cause.** At a berth, a second receiver's prompt copy looks like one that is whole minutes late.

**Fix.** If the new fix has itself come twice, the copies are prompt.

**Test.** `TestOneBadFixIsNoDepartureThoughEachSentenceComesTwice`.

**Cost.** On a feed with both kinds of copy, a late one can throw a vessel back between its first two fixes away from its berth.
