# A manual track that was merged across a border kept its note to itself

**Found by** a checked record of requests to a real cluster.

**How it showed.** The merge got 200, and the host had the manual track's name, but not its note.

**Cause.** The host's sector had never shown the manual track, so its register did not learn where that id leads.

**Fix.** The watch enters the merge whether or not it has had the manual track.

**Test.** `TestAManualTracksNoteGoesToAHostBeyondABorder`. **Cost.** None.
