# T-285 A yacht that radars miss is hidden with a dark ship that keeps pace far off (open)

**Found by** the work on [T-284](T-284-yacht-and-dark-companion.md). It is the same, from 500 m to 2.5 km.

**Tried.** To hide no such broadcast at any distance. On seeds 11 to 13, doubles rose from 0.78 to 1.25% in `wrong-identity`, whose limit is 1, and from 4.2 to 5.0% in `hull-spoofers`.
Seed 321 of `wrong-all` got a gross error, also when the doubt was kept and only the hiding dropped. So it was not kept.

**Test.** `TestAYachtThatRadarsMissIsShownThoughADarkShipKeepsPaceFarOff` is marked as expected to fail. A lie gives the same reports, and `TestATwinThatKeepsStationIsTakenForTheSender` asks the opposite of those.
