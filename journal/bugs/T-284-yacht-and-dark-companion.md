# T-284 A yacht that radars miss was hidden with its dark companion

**Found by** [random small scenes](../close-neighbours.md), through `fuse`.

**How it showed.** The two kept station, 140 to 240 m apart. The yacht's track ended, and the dark boat bore its MMSI, `disputed`.

**Cause.** An unseen broadcast that keeps station with an echo for 16 s was taken for that echo's lie, and hidden.

**Fix.** Within 500 m both are shown, unless the broadcast has leapt or once lay on the echo. The doubt and the `spoof` alert are as before, since a lie gives the same reports.

**What failed.** Not to tie them at all lost the alert for a broadcast that had always been 120 m out. To show them within the ship's own length doubled a ship that has bow for stern.

**Cost.** A lie of under 500 m that was always there is a second, `disputed` track.

**Tests.** `TestAYachtThatRadarsMissIsShownBesideADarkCompanion` and `TestABroadcastCloseToItsTwinIsShownDisputedAndReachesThat`.
