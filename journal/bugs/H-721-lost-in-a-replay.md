# H-721 After an upgrade, a replay listed vessels that were lost only later

**Found by** an independent test of the operator's tools.

**How it showed.** A ship was in the picture at some second, and was lost 31 s later. After an upgrade, `GET /v1/lost?at_ms=` of that second listed it. Every replay from before the upgrade had today's list.

**Cause.** History cannot recompute a second of other rules, so the question fell back on the newest memory.

**Fix.** It goes by the first checkpoint after that second, and leaves out the losses that came later. So does `GET /v1/tracks/ID?at_ms=`.

**The limit.** A vessel that came back between the second and its checkpoint is missing from the list, or has `returned_as` early. `complete_from_ms` gives that checkpoint's time.

**Test.** `TestAReplayOfASecondThatCannotBeRecomputedHasOnlyTheLossesOfThatTime`.

**Cost.** Such a question reads a checkpoint.
