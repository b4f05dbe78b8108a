# W-751 A merge was listed with another sector's second of effect

**Found by** an independent check of clients' records, at 7f7373cf.

**How it showed.** One unflagged final of 3,923, during a power cut, differed from plain `fuse`. All equalled `fuse --mail`. That record was not kept, so it cannot be proved that the cause was this one.
With 80 merges and undos among reboots of real nodes, 2 unflagged finals of 1,036 differed in the same way. Without merges, none of 1,487 did.

**Cause.** No mail was missed. Each sector takes up an act for itself, and one did so 2 s after the other, as its log came back. `GET /v1/acts` gave the earlier `effect_ms`, and the write's answer gave the first sector's.
So the list said that the vessels were merged while their pictures had two, and a recording that was made from the list did not give those finals.

**Fix.** A merge, a split or an undo of one has the second of the sector in whose waters the ruling was made.

On real nodes, an undo was sent while its vessels' sector was paused. The listed second is now the first whose final has both again; before, that final still had one.

**The limit.** One second cannot describe two sectors that differ, and they must be free to, or a sector that is down would stop every act. So a ruling whose vessel is at a border, or has crossed one before its undo, needs each sector's own act.
The export of mail has those, and `fuse` takes an act for one `sector`.

**Test.** `TestARulingsSecondOfEffectIsThatOfItsVesselsSector`.

**Cost.** The listed second can change once, when the vessel's sector comes back.
