# T-745 A radar that hangs takes a live, repeated fix with it

**Found by** the random scenes in which [T-613](T-613-repeated-fixes-seem-hung.md)'s second fix was judged. b695ca21 has it.

**How it showed.** A radar's echoes stuck, while it went on repeating a ship's fixes. That ship was missing until its next fix, for up to half a minute.

**Cause.** A frozen site keeps only the tracks that have moved since it hung. A fix that was not yet due had had no chance to.

**Fix.** A fix under way also stays until its next is overdue (`awaitsNextFix`). In 1,500 fresh scenes, live ships were missing for 3,027 s, and now are for none. Through `fuse`, a ship that was missing for 5 s stays.

**Cost.** A slow radar's stuck echo with an MMSI stays up to 3 s longer. A hung receiver's fixes stay for up to twice their interval, or 30 s. A fix at rest still goes with its frozen site, until its next.

**Test.** `TestAHungRadarWithOnlySigmasIsCalledSoThoughItRepeatsAFastShipsBareFixes`.
