# H-410: The first pictures after an upgrade recomputed differently

**Found by** the tester of the core.

**How it showed.** Three sectors on five nodes were upgraded from 18c5b366 while calls stood. In each sector but the first to change, `verify` failed one stretch, two pictures got 503, and some revisions had other bytes than consoles had got.

**Cause.** A program encodes each record again for history, and so drops what it does not know, such as an upgraded neighbour's reminders of calls. New rules begin at a snapshot from just before the old ones end. The replicas read the rest from the log, and every later replay from the file.

**Fix.** From another rules' snapshot, a replica reads their closed stretches from the files, as a replay does. That covers any new field of any record.

**Not chosen.** To file records unchanged: the released programs would still drop fields. To ignore each new field until the rules begin: that needs a case for every field.

**Test.** `TestNewRulesBeginFromWhatTheOldProgramFiledAndNotFromTheLog`. It fails without the fix. The finder's script failed on the real programs before, and passes now.

**Cost.** Files take about twice as long to read as the log, once in each upgrade. We have not measured that pause. If no node gives the file, the log is read as before.
