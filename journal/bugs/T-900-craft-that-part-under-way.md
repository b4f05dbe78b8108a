# T-900 Two craft that parted under way had one track

**Found by** an independent test of the tracker, through `fuse`. It is [T-104](T-104-boat-leaves-a-buoy.md) with nothing at rest.

**How it showed.** One radar holds eight dark launches, each beside a dinghy that only broadcasts. They part at 1.6 m/s. One craft of a pair had no track at a gap of over 390 m.

**Cause.** With no third feed, the audit blamed both sites for the gaps, and widened them until each pair still fitted one track, midway. Once association did part them, one became the other's guest.

**Fix.** [Echoes that sail away from a fix as both state](../never-hidden.md#craft-that-sail-apart) are drawn apart, and the audit leaves that fix out.

**Test.** `TestALaunchAndADinghyThatPartUnderWayAreBothShown`.
