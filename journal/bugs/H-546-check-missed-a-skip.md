# H-546 After a `skip`, `check` said that sound finals differed

**Found by** an independent test of the administrator's tools.

**How it showed.** On a coast of one sector, `check` failed after a `skip`, though `verify` passed. In the simulated cluster, 60 finals of 81 differed.

**Cause.** The checker took acts from the export of mail, which it reads only where there are several sectors. So its recomputation did not skip.

**Fix.** A lone sector's skips are taken from its list of changes.

**Test.** `TestTheFinalsOfALoneSectorAreRecomputedAcrossASkip`.

**Cost.** None.
