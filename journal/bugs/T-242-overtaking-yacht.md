# T-242 A yacht that slowly overtakes a dark boat was shown on it

**Found by** an independent test of the fusion's fixes.

**How it showed.** Radars missed the yacht. Its track was 280 m off, `disputed`, with a bound of 40.

**Cause.** A lie that creeps ahead of its vessel gives the same reports, so two that are under way together are parted only at up to 440 m.

**Fix.** `bound_m` now reaches a broadcast that has left its echoes without a leap.

Such a broadcast is also shown where it is, once it has drawn 40 m away as its velocity says. It stays tied to the echo and doubted, so no lie is freed.

**Tests.** `TestAYachtThatSlowlyOvertakesADarkBoatStaysInItsBound` and `TestAYachtThatSlowlyOvertakesADarkBoatIsShownWhereItIs`.
