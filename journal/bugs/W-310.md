# W-310 A relay with the longer range accused a dead receiver's ships

**Found by** an independent test of the clients.

**How it showed.** 12 ships of 12 got `ais_off` when their receiver died, whose tracks a site with a range of 90 km passed on.

**Cause.** Only the break of the site in whose range a ship lay deepest was looked at.

**Fix.** Any of a witness's sites may be the one with which many vessels went. The same run accuses none.

**What failed.** Our first try compared the break with the witness's `TimeMs`, which `wouldBeHeard` moves on. It accused them all 40 s later.

**Test.** `TestASiteThatOnlyPassedOnADeadOnesShipsAccusesNone`, now with both ranges.
