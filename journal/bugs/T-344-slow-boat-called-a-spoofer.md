# T-344 An honest boat that leaves its mooring slowly is called a spoofer

**Found by** an independent test of the fusion, through `fuse` on 3 seeds of 3, and on a running node. 20d1e383 has it too. It breaks PF14 and PB15.

**How it shows.** A class B boat sends each three minutes, as it should at under two knots. Just after a fix it moves off at 0.9 m/s, under one exact radar. It is `disputed` for 80 to 100 s, with a `spoof` alert. Through `fuse`, on two seeds, its MMSI also passes to a new id. Nothing shows at 0.6 m/s.

**Cause.** A fix at rest has next to no process noise, on the belief that its transponder sends again on moving. Under two knots, or three at anchor, it does not. So the echo left the fix's gate after about 50 m.

**Fix.** A slow fix is widened along the way to the nearest of its own echoes, if that way is more than noise and could have been made since (`tracking/creep.go`). The track's ellipse reaches back to the fix.
That stops if a dark echo lies where the fix was sent. A fix that replaces one over 30 s old no longer inherits its offset from the other sources, which gave a short dispute.

**What failed.** Summing the echo's velocities in place of its way: a young track's sum was 30 m out. Without the rule for an echo that stays, a tender took its yacht's MMSI along in 3 scenes of 100.
Checkpoints at first lacked two of its fields, which `TestACreepIsTheSameAfterEveryCheckpoint` now holds.
More process noise for every fix at rest was not tried, since [T-283](T-283-dark-boat-by-an-old-fix.md) shows that a vague fix swallows its neighbours.

**Cost.** A tender that creeps away from a yacht which no radar ever sees gives the same reports. It bears the yacht's MMSI until the next fix, with an ellipse that reaches the yacht.
In `harbour` and `small+real`, on two seeds, ANEES moves by at most 0.001 and missed vessels by at most 0.03 points, either way.

**Tests.** `TestABoatThatCreepsOffItsMooringBetweenTwoFixesIsNotDisputed`, and `TestATenderThatCreepsOffDoesNotTakeItsYachtsName`.
In `TestAVesselThatCreepsAnyWayBetweenTwoFixesKeepsOneUndisputedTrack`, 46 scenes of 100 went wrong, some for minutes. Now one is `disputed`, for 5 s. Through `fuse`, the first case has no dispute, alert or new id on three seeds.
