# T-12 A dark craft beside a broadcasting vessel was not shown

**How it showed.** One radar held a craft 22 m abeam of a boat for a minute, and only the boat was shown. In `bay+traffic`, a dark ship of 137 m was shown only as the broadcasting boat beside it, with no flag.

**Cause.** One feed's track within 30 m of a better seen vessel was taken for its bow, stern or wake, wherever it lay. And nothing held a stated length against the size of the echoes.

**Fix.** Those parts lie along the course. A track that keeps plainly abeam for 15 s is now a craft, and both are shown as `ambiguous` (`pieces.go`).
A track that may still hide another vessel is `ambiguous` too (`hidden.go`): if it has a guest that has lasted over 15 s and is not plainly a piece of it,
or if its echoes are those of a ship and its broadcast that of a far smaller craft.

**Cost.** None was seen: the real radar and lidar still show no vessel twice.

**What cannot be told.** A craft that lies in line with a hull, or within the radars' errors of its side, gives the same reports as a part of that hull. So does one whose echo merges with the ship's.

**Tests.** `TestADarkCraftBesideABroadcastIsShown`, `TestATrackThatMayHideACraftIsAmbiguous` and `TestATrackCloseAsternOfABoatIsNotShown`.
