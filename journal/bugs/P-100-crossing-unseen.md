# P-100 A vessel that crossed a border unseen was shown by no sector

**Found by** an independent audit of what clients saw under faults.

**How it showed.** After an outage of 150 s, up to 13 ferries of 20 were missing.

**Cause.** Both trackers gave the vessel its old id back. The holder had forgotten its title and the neighbour had not, so each left it to the other.

**Fix.** Both keep a shared title equally long. Each step asks whether an id has lapsed before it gives that back. A title also lapses 100 m before its vessel leaves the holder's reach.

**What failed.** Without the last rule, the ferries came back at the edge of the holder's reach. Revision 0 still lacked 25 ship-seconds, and the finals 20.

**Test.** `TestABorderChangesNoVesselLinkNoteOrAlert`. On three real nodes no ferry is now missing after that outage.

**Cost.** A vessel that returns across a border is shown twice, with `border`, until the finals settle its id.
