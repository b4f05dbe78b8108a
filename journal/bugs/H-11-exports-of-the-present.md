# H-11 After an upgrade or a division, no export reached the present

**How it showed.** Long after a rolling upgrade, 30 of 30 exports of the last five seconds answered 503. So did those of a divided sector's new half.

**Cause.** The verdicts of unsealed records were noted only in sequence. Once the replica had skipped some, only the writer advanced them, and it
stays 0.7 s behind.

**Fix.** The range that the replica has added is kept too, and joins the writer's once that has reached it.

**Cost.** None.

**Tests.** `TestAnUpgradedSectorExportsUpToThePresent`, `TestTheNewHalfOfADividedSectorExportsUpToThePresent`.

**Attacked.** A division fell in the middle of a rolling upgrade by kills. Afterwards every export of the present succeeded, in both halves and on every node.
