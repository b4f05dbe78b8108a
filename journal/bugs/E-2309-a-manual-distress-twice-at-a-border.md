# A manual distress is raised twice at a border (open)

**Found by** the simulated tests of the fix of A-1001.

**How it shows.** An operator's distress gets a second alert when it is merged with a track beyond a border, or when its host has an MMSI and crosses one. The first ends a minute later. Nothing is hidden.

**Cause.** Copies are folded by their caller's MMSI and a track in common. The first alert has no MMSI, and after a merge across a border no track in common either.

**Tried.** Both attempts mend the crossing in the simulation, and neither the merge.

| attempt | why it was dropped |
| --- | --- |
| Fold manual calls under no MMSI | The desk and the watch also find copies by MMSI, so the second alert would return once the first was cleared |
| Leave the MMSI out of a manual alert's `caller` | Scoped tokens hide an alert by it |

**To try.** Give `caller` the manual track's id, and find and fold copies by that.

**Test.** `TestAManualDistressIsRaisedOnceAtABorder`, which is expected to fail.
