# T-55 A broadcast that leapt during a short silence was believed

**Found by** a tester of the fixes to the tracker, with `fuse`.

**How it showed.** A ship fell silent for 20 s, and came back 1 km off its course. It raised a `spoof` alert, but kept a sigma of 11 m.

**Cause.** A leap was measured only along a strand, and a working receiver's is forgotten after 13 s.

**Fix.** A broadcast that is heard anew within two minutes is held against where its vessel was heading. If it could not have got there even by turning about, it has leapt.

**Cost.** An honest namesake that first appears within 20 km and two minutes of another's last broadcast is disputed, until radars bear it out. A leap that the ship could have sailed in its silence cannot be seen.

**Test.** `TestALeapInAShortSilenceIsDoubtedAndATurnIsNot`. It failed first.

**Attacked** on live clusters. At first a leap that was undone in the silence stayed disputed for good, and so did one of two honest ships with one MMSI. Both are mended (`TestAShortSilenceLeavesNoDoubtOnALeapThatItUndoesOrOnNamesakes`).
So did a ship whose last fix before the silence was a stray. One whose only fix was a stray, 100 s before its next, still stays disputed.
