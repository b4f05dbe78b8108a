# W-330 An undo beyond a border does not list the vessel that has gone

**Found by** an independent test of W-107's fix. **Open.**

**How it showed.** A merged pair crosses, the vessel whose id the track lacks vanishes, and the merge is undone. It is not listed as lost, and its partner keeps its note.
If the other vanishes, and is dark, that can be listed twice.

**Cause, by reading.** `leaveHost` needs the id to lead to a vessel of its own sector. The new sector never learned of the link, and in the old one the host is foreign.

**Tried.** Only W-332's fix, which does not reach it. The sector that shows the partner would have to list the vessel from the act alone, and move its note.

**Test.** `TestAVesselThatLeftAMergeBeyondABorderIsLostOnceThatIsUndone`, marked.
