# S-334 A ship with a gap just after it crosses is shown twice (open)

**Found by** an independent test of the borders: 15 or 16 of 16 ships at 2 m/s, for 11 s after a gap of 20 s. Both tracks have `border`. 20d1e383 has it too. In process, gaps of 14, 20 and 30 s gave doubles for 5, 11 and 13 s.

**Cause.** The ship is over the border, but its title is yet to be given. When it returns, the holder shows it under its id at once. The neighbour's newest notice is of the gap, and has no claim. So it lets the title lapse, and shows the ship under a new id until the claim comes.

**Considered, and not built.** The neighbour could wait for that claim. But a vessel that the holder does not find again would then be missing for as long, which is worse.

**Test.** `TestAShipWithAGapJustAfterItCrossesIsShownOnce`, marked.
