# T-49 A vague old fix put its MMSI on a dark vessel 3 km away

**Found by** the tester of the promises, offline: `random`, seed 503114, with an outage of 25 s.

**How it showed.** A dark vessel bore a ship's MMSI from then on, while the ship was shown too. It had 14 gross errors in 25 s.

**Cause.** A receiver had carried a fix on for a minute, and it had grown so vague that it was grouped with a far vessel after the outage. Such a fix gives no name if its sender has since been heard within reach.
But the reach was measured from the vessel, and not from the fix.

**Fix.** It is measured from the fix. That run now has no gross error.

**Cost.** None.

**Test.** `TestAVagueOldFixDoesNotNameAFarBoatWhileItsSenderIsHeardElsewhere`. It failed first.
