# S-330 A merge that is undone beyond a border shows one vessel twice for 13 s (open)

**Found by** an independent test of undone merges. 20d1e383 has it too. One of the two tracks has `border`, and the other lacks the note.

**Cause.** Only a shown id's title is given away. The merged id's stays with the first sector, which shows it again at the undo. The second has no claim for it, lets it lapse, and shows the vessel under a new id until the claim comes.

**Considered, and not built.** A claim would have to give away the merged ids' titles with its own. A track's `was` does not tell those from ids that may still be on another vessel, and to move such a title could show an id twice.

**Test.** `TestAMergeThatIsUndoneBeyondABorderLeavesTwoTracks`, marked.
