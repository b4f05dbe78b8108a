# H-950 A busy node's explanation dropped inputs, and did not say so

**Found by** asking for explanations of pictures 6 to 90 s old, on a starved cluster ([the runs](../promise-runs.md)).

**How it showed.** The answer was 200, with only some of the track's `inputs`, or none, though their reports were kept. `naive` was then made of those few, and a console could not say that a missing source lay far off. The track and its `sources` were right.

**Cause.** Once a cut is let go, the reports come from history. When that had no core to spare for 3 s, the error was dropped. 4f62cb78 drops it too, and then gives no inputs at all.

**Fix.** The next replica is asked. If none can answer, the status is 503. An input is left out only if history says that it is not kept.

**Cost.** A starved cluster refuses such an explanation, where it gave a part. The track can still be read from its picture.

**Test.** `TestAnExplanationLacksAnInputOnlyIfItsReportIsNotKept`.
