# T-780 A sunk vessel is never lost if its radar slows its track and rounds its places

**Found by** an independent test of T-555's fix, through `fuse`. That fix brought it: f74c4fe4 and b695ca21 do not have it. It breaks PA8.

**How it shows.** Two radars scan each 3 s, with only sigmas, four decimals and no `seen_ms`. They carry a sunk boat's track on, slowing by 0.5% a second or turning by 0.3 degrees.
On 10 seeds of 10 it stays shown, and raises no `lost`. With five decimals, or a straight line, all raise it.

**Cause.** The rounding passes for a jolt of over 3 m, and the ellipse grows by less than a settled filter's would. So each report counts as measured (`noteSigns`).

**Fix.** [T-555](T-555-new-mesh-seems-to-coast.md)'s rule is undone, so that bug is open again.

**What failed.** To ask for a jolt of over 32 m where a place has only four decimals. Every other rounding still passed ([T-840](T-840.md)).

**Test.** `TestATrackThatSlowsAsItCoastsIsDroppedThoughItsPlacesAreRounded`.
