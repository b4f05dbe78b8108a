# W-443 A dark boat that sank beside a companion raised no `lost` alert

**Found by** an independent test of lost vessels. f74c4fe4 has it too. Two dark boats sailed 60 to 100 m apart for 150 s, and one vanished.

**Cause.** Any track that fitted its course was taken for the same vessel.

**Fix.** A dark track that was shown with it for 80 s, and lies over 45 m from its place, is not.

**What failed.** To ask for three standard deviations as well left it unmissed at 60 and 80 m.

**Cost.** A boat that only goes into such a companion's echo can raise the alert. The figures of the drill `bay+real+incidents`, on seeds 11 and 12, are unchanged.

**Test.** `TestADarkBoatThatSinksBesideItsCompanionIsMissed`.
