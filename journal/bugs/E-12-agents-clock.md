# E-12 When the agent's clock was set, it misplaced its vessels

**How it showed.** A clock that was 58 s fast was set right. For most of a minute, reports were up to 22 sigmas from their vessel.

**Cause.** The plot reckoned a fix across the leap, and dropped new ones as older.

**Fix.** The plot notices a leap of over a second back or 2.5 s on. Each moving target then keeps its label and waits for its next fix,
and the readers forget the times that they hold. Beside this, a radar's or tracker's fix under `--own-clock` now gets the 3 s of doubt
of one that states no time.

**Cost.** A pause of the agent looks like a leap, so moving targets wait for their next fix after one too.

**Test.** `TestNoVesselIsMisplacedOnceTheAgentsClockIsSetRight`, now with leaps both ways and from the first second, and
`TestAFixThatIsTimedByItsArrivalIsAsUnsureAsOneThatStatesNoTime`.

**Attacked.** The clock leapt between two scans, by 0.3 s to a day either way, with leaps too small to be noticed among them. Vessels made 8 and 20 m/s, and broadcast every 2 and 10 s. No report was over 3 sigmas off.
