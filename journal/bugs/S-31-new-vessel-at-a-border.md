# S-31 A vessel that appears at a border is shown twice

**How it showed.** The guide to sectors admitted two cases that need no fault, and both were reproduced.
1. A vessel that appeared up to 60 m before a border, at 8 m/s, was shown under two ids for 2 s, 11 s later.
2. One that appeared on a border 2 s before a division made it was shown by both halves under one id.

**Causes.**
1. A sector obeyed its new title at once, and the neighbour heard of it 2 s later. Until then the neighbour showed the vessel by its position.
2. Both halves had the id that the live memory had made up, and it had no title yet.

**Fix.**
1. Until its notice is due, a title holds only in the sector's own waters (`Side.isTold`).
2. The new half replaces such ids at once, and lists them in `was`. Its final would have replaced them within 11 s.

**Cost.** None.

**What that left.** A vessel without a title goes by its position. Each sector has the other's reports a moment after its own, so within metres of the border their estimates can lie on either side.
The vessel is then shown twice, or not at all. In the test that lasts a second, and it can recur until the title is known, 13 s after the vessel appeared.
No rule ends this while revision 0 waits for no mail. Take a second whose letters come after it is cut, and a new vessel on the border. If only a western site sees it, only the west can show it.
If only an eastern site does, only the east can. If both do, each sector's log is the same as when it alone did. So either it is shown twice, or in one of the other two cases not at all.
A margin only moves the line at which they differ. To wait for mail would let a dead neighbour delay every picture.
By reading, a vessel that was forgotten before a division, and returns just there, has one id on both sides. We did not run that.

**Flagged.** Both sectors now show a vessel whose title is not yet known on both sides, if its ellipse touches the border, and flag it `border`. It is no longer missing, and case 1 is doubled again, but openly.
With the whole ellipse, a broadcast that had leapt 200 km, and a fast craft that is seldom reported, were doubled far from the border. So the ellipse is taken without the extent, and to 350 m at most.

**Test.** `TestAVesselThatAppearsOnABorderIsNeverMissingAndIsFlaggedWhileItIsDouble` tries 27 arrivals, and allows the flag only for 14 s and within 200 m. Also `TestAVesselThatAppearsJustBeforeItCrossesIsShownOnceOrFlagged`
and `TestAnIDThatWasMadeUpJustBeforeADivisionIsNotShownByBothHalves`.
