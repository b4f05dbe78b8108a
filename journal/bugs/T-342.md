# T-342 A dark ship vanished at a handover between radars

**Found by** an independent test of the second fix for [T-220](T-220-sunk-amid-clutter.md).

**How it showed.** A ship that had switched off passed, with 10 s of overlap, to a radar that stated an existence under 0.9. It was in no final for 3 to 19 s.

**Cause.** A ship whose sure sources had ended shed every doubted one that had joined in the last 15 s, however well it fitted.

**Fix.** The shedding is undone. Through `fuse` the ship is in every final under one id, at 0.85 and at 0.7, on three seeds each.

**Cost.** T-220 shows in 4 scenes of 60, for up to 11 s. With the shedding it showed in one of 150.

**Test.** `TestADarkShipIsShownAsItPassesToARadarThatDoubtsIt`.
