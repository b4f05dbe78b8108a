# T-92 A few ids changed in silence

**Found by** the test of ids through outages.

**How it showed.** A dark vessel had a new id that listed the old in neither `was` nor `maybe_was`, and was not `reacquired`.

**Cause.** A part that rejoins its whole is not sought again, since most parts are only a ship's echoes. If it was a craft, it came out under a new id.

**Fix.** A dark id that comes out of a track lists in `maybe_was` the ids that went into it.

**Test.** `TestEveryIDThatAnOutagePutsOnAnotherVesselIsFlagged`, which no longer excuses such ids, failed without it. `TestACraftThatWasListedAsAPartSaysWhichIDItHad` has the first case.
