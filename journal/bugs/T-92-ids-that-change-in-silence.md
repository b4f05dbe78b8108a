# T-92 A few ids still change in silence (open)

**How it shows.** A dark vessel has a new id that lists the old in neither `was` nor `maybe_was`, and is not `reacquired`.

**Cause.** A part that rejoins its whole is not sought again, since most parts are only a ship's echoes. If it was a craft, it comes out under a new id.
[Tracks that fade](../reacquired.md#tracks-that-fade) are mended.

**Test.** `TestACraftThatWasListedAsAPartSaysWhichIDItHad` is marked as expected to fail.
