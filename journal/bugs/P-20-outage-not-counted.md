# P-20 An outage that began just after a snapshot was not counted

**How it showed.** `TestASecondThatAnOutagePassedOverIsCountedAndWasNeverPublished` failed once in CI, after passing on the same commit elsewhere.

**Cause.** A replica counted the seconds between one revision 0 and the next. If it was killed in the 0.6 s between a snapshot and the next live step, its next run met the gap before any revision 0, and counted nothing.
The test kills just after a final, so the wall clock decided: one final in five has a snapshot.

**Fix.** A run's count begins at the log's clock before the record that makes its first live cut.

**Test.** `TestAnOutagesSecondsAreCountedWhereverInARoundItBegins` tries ten phases in the simulation. Without the fix it fails at 4,800 ms alone. The live test is unchanged.
