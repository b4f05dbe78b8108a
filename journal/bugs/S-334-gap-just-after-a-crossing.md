# S-334 A ship with a gap just after it crosses is shown twice

**Found by** an independent test of the borders: 15 or 16 of 16 ships at 2 m/s, for 11 s after a gap of 20 s. Both tracks have `border`. 20d1e383 has it too. In process, gaps of 14, 20 and 30 s gave doubles for 5, 11 and 13 s.

**Cause.** The ship is over the border, but its title is yet to be given. When it returns, the holder shows it under its id at once. The neighbour's newest notice is of the gap, and has no claim. So it lets the title lapse, and shows the ship under a new id until the claim comes.

**Considered, and not built.** The neighbour could wait for that claim. But a vessel that the holder does not find again would then be missing for as long, which is worse.

**Fix.** The margin of 100 m is only for vessels that linger. One that is sailing on past it, or that coasts, is given away as it crosses. A final also waits 2 s for the claim of a ship that is just back in its holder's waters.
With 960 boats and random gaps, the pictures that had one twice fell from 1,124 to 74, all with `border`, and none lacked one. The rest are as for any vessel that crosses unreported.

**What failed.** A gift while mail was stalled left ids unlisted, so the neighbour must say that it follows the vessel. And an unreported ship that was given early was missing for 5 s from the live pictures of a sector that had been down, so it must have been seen lately.

**Cost.** A slow vessel that turns back within 100 m changes hands twice.

**Test.** `TestAShipWithAGapJustAfterItCrossesIsShownOnce`.
