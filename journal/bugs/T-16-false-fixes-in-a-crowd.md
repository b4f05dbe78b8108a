# T-16 In a crowd, a false fix can lend its MMSI to another vessel (open)

**How it shows.** When many fixes drift slowly off their ships in a busy strait, one now and then comes to be listed with another vessel, hundreds of metres from its sender. That track is where radars see it, and is mostly `disputed`,
but it bears the wrong MMSI with a small ellipse. Seed 4 of `slow-area-spoof` reads an ANEES of 1.5 with 37 gross errors. Seed 8002 of `attack-all` reads 1.3, and `slow-area-spoof-relayed` up to 4.5.
Seed 7 of `loop-makes` has one such second, where a loop has mixed up two vessels.

**Cause.** A fix that drifts slowly makes no leap, so nothing remembers which echo it first lay on once that echo's bond has gone to another false fix.

**What was tried.** Parting a fix from a vessel whose mean course differs, and letting a far-inflated fix be wide enough to stay with its own vessel, are both kept. They took the worst of eight seeds from 16 to 1.5.
A narrower fix made it worse (13), and so did leaving out its floor on speed (21). A stricter test of the courses gained nothing.
Not tried: estimating one offset for all the fixes of an area, as the audit does for a radar.

**Test.** `TestFalseFixesInACrowdNameNoOtherVessel`, marked as expected to fail.
