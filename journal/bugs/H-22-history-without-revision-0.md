# H-22 `check history` passed a cluster that had no revision 0 at all

**How it showed.** Behind a proxy that answered 404 to every revision 0, it called all its rows kept and exited 0. It did the same when one region alone lacked them.

**Cause.** It excused every such 404 as a hurry, and the finals alone filled its rows. The checker of live runs only counted a missing second as a missed deadline, which fails nothing.

**Fix.** Both now have the row *every second has its revision 0*. A second without one breaks it, unless the caller names a lost majority or two faults at once, and the hurry
began within 20 s of that. Nothing excuses a second that only some of a sector's regions lack, or a run with no revision 0 at all.

**Cost.** None to the service. A check may take 30 s longer, to ask history for the seconds that nobody saw. Its result has the new field `gaps`, and a fault the new field `not_alone`.

**Test.** `TestHistoryThatLacksFirstRevisionsFailsUnlessAnOutageIsNamed`, and three of the breaks in `TestEachPlantedOmissionIsCaught`.

**Attacked.** A history that lacked one second alone was failed, with no fault and with a single one. So was one that lacked every sampled second after an outage.
A gap that began after an outage and never ended was excused. Beyond those 20 s it must now spare every fifth second, as a hurry does, and end within the 90 s that a cluster has to recover (`TestAnOutageExcusesNoGapThatNeverEnds`).
