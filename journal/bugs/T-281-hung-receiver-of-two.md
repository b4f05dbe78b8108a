# T-281 A hung receiver with two vessels was not called hung

**Found by** an independent test of the fusion's fixes.

**How it showed.** It repeated each vessel's last fix in a scan of its own. Both stayed for two minutes, with no `blind` alert.

**Cause.** [T-100's](T-100-stuck-position-blanks-a-site.md) fix excused a scan in which fewer vessels were stuck than the receiver held. It did not ask whether the others were stuck too.

**Fix.** A receiver is excused only while it holds a vessel that moved at its last report, or is at rest. Through `fuse`, with a fix each 6 s, the tracks go after 50 s, and `blind` is raised.

**What is left.** One or two stuck vessels beside a moored one give the same reports whether the receiver has hung or their transponders have. They are widened, and the moored one stays.

**Test.** `TestAReceiverThatRepeatsItsTwoVesselsInTurnHasHung`.
