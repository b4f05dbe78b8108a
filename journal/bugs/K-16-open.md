# K-16 A close pass on parallel courses raises nothing without radar (open)

**Found by** the work on [needless alerts](../few-alerts.md).

**How it shows.** Two ships meet at 10 knots each, 25 m apart. With a radar there is an alert, and with only a receiver none.

**Cause.** The rule that keeps rivers quiet takes any such pass for routine.

**Tried.** With 20 m for 10, real traffic raised twice the collision alerts.

**Test.** `TestAClosePassOnParallelCoursesRaisesAnAlertWithoutRadar`, marked. The misses of the harbour drill have no marked test.
