# E-202 One AIS fix that lay ahead discarded the true ones for a minute

**Found by** an independent test of the clients and connectors.

**How it showed.** A ship was shown 400 m ahead for 57 s.

**Cause.** Every position in the wake of the newest was taken for old.

**Fix.** It is old only if the vessel was there at the second that it states, in some minute. Without seconds, it must lie behind the last two fixes.

**Not built.** Believing every prompt second. A relay that is a whole minute late has those too.

**Test.** `TestOneFixThatLiesAheadIsPutRightByTheNext`.

**Cost.** None found.
