# T-242 A yacht that slowly overtakes a dark boat is shown on it (partly open)

**Found by** an independent test of the fusion's fixes.

**How it showed.** Radars missed the yacht. Its track was 280 m off, `disputed`, with a bound of 40.

**Cause.** A lie that creeps ahead of its vessel gives the same reports, so two that are under way together are parted only at up to 440 m.

**Fix.** `bound_m` now reaches a broadcast that has left its echoes without a leap.

**What is left.** The track is still drawn on the boat. Parting them sooner was not tried, since it would free such lies.

**Test.** `TestAYachtThatSlowlyOvertakesADarkBoatStaysInItsBound`. `TestAYachtThatSlowlyOvertakesADarkBoatIsShownWhereItIs` is marked as expected to fail.
