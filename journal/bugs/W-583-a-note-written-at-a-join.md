# W-583 A note that was written as two tracks joined erased the other's note

**Found by** an independent test of upgrades and notes.

**How it showed.** A broadcast and an echo converged until the fusion joined them. The echo had a note. The broadcast's was edited in the second before the join, with the right `If-Match`. The joined track had only the edit, in 11 such pairs of 12.

**Cause.** A note replaces those that its act names, and any other on the track that its operator saw. The book judged the latter when the act took effect. By then the other note had moved to that id.

**Fix.** The book judges it as of the sighting in the act. A note that came to the track later is kept beside the new one.

**Cost.** Two notes that are written at once on one vessel, as its id changes, can both stand.

**Test.** `TestANoteThatIsWrittenAsTwoTracksJoinLeavesTheOthersNote`.
On real nodes, none of twelve pairs now loses a note.
