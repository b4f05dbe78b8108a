# T-491 A slow boat that passes an unseen yacht takes its track along

**Found by** an independent test of [T-344](T-344-slow-boat-called-a-spoofer.md)'s fix. The part that this fix had caused is T-446, and is mended.

**How it showed.** The yacht sends each three minutes, and has no echo. A dark boat passes 10 m off, at 1 to 1.8 m/s. In 60 scenes, no track within 100 m bore the yacht's MMSI for 6,489 s in all.

**Cause.** Its fix followed the boat's echo, as it does its own.

**Fix.** A fix follows no echoes that came from elsewhere in the last two minutes. That leaves 659 s, just as with T-344's widening switched off.

**Cost.** A boat that creeps off within two minutes of its fix's joining its echo is not helped by T-344's fix.

**A second fix, undone** since it silenced a collision alert ([W-611](W-611-false-fix-silences-a-collision.md)). Echoes that outweighed or outvoted a slow fix drew the track off it, and kept their own small ellipse. It made the ellipse hold the nearest fix, if that was slow and had not leapt.
In 24 random passes under one to three radars, through `fuse`, the yacht was outside its 99% ellipse in 1,219 finals of 11,400, and outside `bound_m` in 308. With that fix it was in 80 and none.

**What failed.** To widen only for echoes that are known to be passing, or only for a fix that is no guest. Those left 55% and 28% of the finals outside.

**Its cost.** Ellipses in `harbour` and `small+real` were about 1% larger. A track that was drawn on its echo also reached a slow lie, as its bound did already.

**The third fix** is the second, for a fix within 300 m: [the bound covers both readings](../both-readings.md). The track may still follow the passer-by for a while, and raise a needless `spoof`, but holds the yacht.

**Tests.** `TestASlowBoatThatPassesAnUnseenYachtLeavesItsTrackBehind`, `TestAnUnseenYachtStaysWithinItsBoundWhileASlowBoatPasses` and `TestAnUnseenYachtStaysInItsEllipseWhileSeveralRadarsFollowAPasserBy`.
