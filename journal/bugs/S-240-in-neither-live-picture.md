# S-240 A vessel that returns on a border can be in neither live picture

**Found by** an independent test of [S-107](S-107-shown-by-neither-sector.md)'s fix: for 10 s, with no fault. Of 16 fresh scenes of 24 vessels on a border, three hid one for 2 to 4 s, and one of those in finals too.

**Cause.** The live memory had given the vessel its old id back. A name from a final of 11 s before then replaced that with the neighbour's, whose own live memory had kept the old one.

**Tried.** Such a name went only to a vessel that still had the id which it replaced. That mended the four scenes of the find, and none of the fresh ones.
It was tried together with a fix of [S-241](S-241-double-without-the-flag.md). A new vessel then stayed doubled for longer than `TestAVesselThatAppearsJustBeforeItCrossesIsShownOnceOrFlagged` allows, so both were taken out.

**Fix.** A sector shows the labels that it has claimed, whatever id they come under. [Duties](../duties.md) has the figures and the cost.

**Test.** `TestNoVesselIsLeftToASectorThatHasItsIDOnAnother`. Seed 25 is this very cause, and lacked a vessel for 8 s.
