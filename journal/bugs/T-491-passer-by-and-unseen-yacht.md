# T-491 A slow boat that passes an unseen yacht takes its track along (partly open)

**Found by** an independent test of [T-344](T-344-slow-boat-called-a-spoofer.md)'s fix. The part that this fix had caused is T-446, and is mended.

**How it showed.** The yacht sends each three minutes, and has no echo. A dark boat passes 10 m off, at 1 to 1.8 m/s. In 60 scenes, no track within 100 m bore the yacht's MMSI for 6,489 s in all.

**Cause.** Its fix followed the boat's echo, as it does its own.

**Fix.** A fix follows no echoes that came from elsewhere in the last two minutes. That leaves 659 s, just as with T-344's widening switched off.

**Cost.** A boat that creeps off within two minutes of its fix's joining its echo is not helped by T-344's fix.

**What is left.** Those 659 s, in 33 scenes, and up to 72 s in one. In the two that we read, `bound_m` held the yacht. In one its fix had grown vague by age. In the other it was listed with the echo, `disputed`. No fix has been tried for those.
Through `fuse`, six seeds of the first case now give just what f74c4fe4 does. The yacht is at most 62 m off, but outside its 99% ellipse for 15 to 51 finals, and two seeds raise a false `lost`.

**Tests.** `TestASlowBoatThatPassesAnUnseenYachtLeavesItsTrackBehind`. `TestASlowBoatThatPassesAnUnseenYachtNeverDisplacesIt` is marked as expected to fail.
