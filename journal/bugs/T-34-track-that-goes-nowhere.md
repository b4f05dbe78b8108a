# T-34 A track that stated a speed and went nowhere was left out

**How it showed.** A noisy track of a ship at anchor stated the current's 2 m/s. After two minutes it left the picture.

**Cause.** It was taken for [a relay's copy of a hung track](T-18-tracker-that-hangs-in-a-loop.md), which also keeps its velocity, and jitters with its age.

**Fix** (`stale.go`). A track is left out only if it has not changed at all for two minutes, or has just the velocity of a hung site's track beside it. One that only goes nowhere stays.
If it jitters across its course, something still measures it, so only its velocity is widened. Otherwise it may be such a copy, and is widened by the way that it should have gone.

**Cost.** A relay's jittering copy of a hung track stays in the picture, ever wider, if the hung site itself is not heard.

**Test.** `TestATrackThatStatesASpeedAndGoesNowhereIsShown`.
