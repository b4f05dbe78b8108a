# S-27 A track that split from a vessel listed a neighbour's id in `was`, and not that vessel's

**How it showed.** In `bay+mixed`, six of a moored boat's eleven strands went to a new track, whose `was` had only the id of the boat beside it.
In `bay+attacked`, a false broadcast lay on a dark vessel for 3 s. When they parted, the vessel got a new id with no `was`, and the spoofer, 470 m off, listed the old one.

**Cause.** A new group listed its parent, which is the group that its first strand left. Most of its strands can come from another.
And a group that became a guest gave its id to its host, however little of it was left.

**Fix.** It also lists the group that most of its strands came from (`noteOrigins`), and takes that one's id if the rest has become a guest. In the first case both boats were hidden for that one second, as groups that have just been left over of their neighbours are.

**Cost.** None.

**Test.** `TestANewTrackListsTheVesselThatMostOfItsStrandsCameFrom`, `TestAnIDGoesWithMostOfItsStrandsAndNotToTheHostOfTheRest`.

**Attacked.** By reading, and in the crowds that attacked [S-26](S-26-ids-in-an-outage.md). Nothing was found.
