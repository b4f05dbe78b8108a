# S-27 A track that split from a vessel listed a neighbour's id in `was`, and not that vessel's

**How it showed.** In `bay+mixed`, six of a moored boat's eleven strands went to a new track, whose `was` had only the id of the boat beside it.

**Cause.** A new group listed its parent, which is the group that its first strand left. Most of its strands can come from another.

**Fix.** It also lists the group that most of its strands came from (`noteOrigins`). Both boats were hidden for that one second, as groups that have just been left over of their neighbours are.

**Cost.** None.

**Test.** `TestANewTrackListsTheVesselThatMostOfItsStrandsCameFrom`.
