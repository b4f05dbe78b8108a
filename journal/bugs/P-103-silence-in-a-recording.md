# P-103 After a long silence, `fuse` said that mail was missed

**Found by** an independent audit of what clients saw under faults.

**How it showed.** Two recordings of five with nine minutes of silence said `missed_ms`.

**Cause.** A notice that fell due in a skipped second counted as missed, though the next final read it.

**Fix.** It counts as missed only if a final has gone without it.

**What failed.** To collect the last finals before the jump changed nothing: the notices in question are of finals that the jump itself cuts.

**Test.** `TestALongSilenceInARecordingMissesNoMail`. None of the five recordings now says so.

**Cost.** None.
