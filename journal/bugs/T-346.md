# T-346 A ship that drags its anchor gets a dark double (open)

**Found by** an independent test of the fix for [T-283](T-283-dark-boat-by-an-old-fix.md).

**How it showed.** It sent a fix each 3 minutes and drifted at 0.8 m/s. A radar first had it 128 s after a fix. On 7 seeds of 16 it had two tracks until the next.

**Cause.** `restsClearOf` assumes that a transponder sends again on moving. At anchor it does not, under 3 knots.

**What failed.** Letting the echo also fit where its velocity puts it at the time of the fix mended only two of the test's four failing seeds, and was not kept.
Letting the fix drift at 0.2 m/s in `restsClearOf` cut the doubled seconds of 30 scenes from 920 to 80, through `fuse`. But it hid a dark boat 90 to 160 m off for longer in 14 scenes of 30.
T-283's rule stays, since without it a dark boat is hidden, which is worse than a double.

[T-344](T-344-slow-boat-called-a-spoofer.md)'s fix lets a fix follow an echo that it already has. It changes nothing here, on three seeds through `fuse`, since this echo is new.
Only the echo's drift tells this case from T-283's. With 15 m of noise in each second, a straight fit needs 34 s to show 0.8 m/s at three sigmas. An earlier join would hide dark boats.

**Test.** `TestAShipThatDragsItsAnchorIsShownOnce` is marked as expected to fail.
