# W-702 A replay took a note from the sector that shows its vessel now

**Found by** an independent test of the core.

**How it showed.** Two noted boats were merged while the next sector was down. They were parted, and sailed into that one. The replay of a merged second then had one note on an id that its picture lacked. In 5 storms of 12, a replay changed with the time of asking.

**Cause.** Every sector has each note, and the copy of the one that shows its vessel is taken. That was judged by the newest picture, also with `at_ms`.

**Fix.** It is judged by that second's picture. A sector that was down showed nothing.

**The limit.** Where history cannot recompute the second, as before an upgrade, the newest picture still decides.

**Test.** `TestAReplayHasNotesAsTheSectorThatThenShowedTheirVesselsHadThem`.

**Cost.** With several sectors, a replay of notes recomputes its second, as one of lost vessels does, and lacks a sector whose history cannot be read.
