# S-231: A stored picture had its tracks in another order than the one that was served

**Found by** simulated seed 71174, after an upgrade.

**Cause.** A track that takes a neighbour's id kept the place of its old one. History stores tracks in order of id.

**Fix.** `Register.Shown` sorts again if any id has lapsed. The checker is unchanged.

**Test.** `TestTracksThatTakeANeighboursIDAreStillInOrder`.

**Cost.** One sort of a nearly sorted list, in such seconds.
