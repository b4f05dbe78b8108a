# H-222 An upgrade on nearly full disks stopped the cluster

**Found by** an independent test of the operator's tools.

**How it showed.** With 121 MiB free, no report was accepted after the second node's restart, until somebody made room.

**Cause.** The new program's copy of itself took the room that history needs. The new rules were announced all the same, and the old could not close their history.

**Fix.** A copy is kept only if 128 MiB stay free, and is tried again each minute. Old copies are cleared without waiting for it. Rules are announced only once most replicas say that they can write history.

**Test.** `TestAnUpgradeWaitsWhileHistoryHasNoRoomAndNoKeptProgramTakesThat`.

**Cost.** Until there is room the node has no copy, and logs so. If every node was stopped, a full disk still holds up the new rules, but the old program can then be started again.
