# W-32 A sound checkpoint was refused as damaged

**How it showed.** Seed 31516 of the stormy logs made a checkpoint that could not be resumed: "the tracker's memory is damaged".

**Cause.** In the first seconds after a start or a skip, the live memory learns about the sites itself. When a new site then took another's number, the memory let go of those sites, but not of what it had learned about them.

**Fix.** It forgets that too (`WithFirstSites`).

**Cost.** None.

**Test.** `TestACheckpointCanBeReadJustAfterTheSitesWereNumberedAnew`.

**Attacked.** Seeds 47000 to 47003 of the stormy logs made no checkpoint that could not be read.
