# A class that had changed id never learned its ship's MMSI

**Found by** a scripted trial of access on the real programs.

**How it showed.** A manual track was classed `own`, and merged into a ship. Out of cover, the ship's remote track had no class, and a scope saw it.

**Cause.** A holder learned an MMSI only under its first id, so as not to take that of a ship which had swallowed its track.

**Fix.** It also learns under a later id that an operator merged its manual track into, or that was dark when it took over. If an earlier id comes out of that track again, the class goes back and forgets the MMSI.

**Tests.** `TestAClassThatWasMergedIntoAShipLearnsItsMMSI` and `TestAClassFindsItsVessel`.

**Cost.** One more field in snapshots. A dark track that joins one which already broadcasts still teaches nothing, since that may be a ship alongside.
