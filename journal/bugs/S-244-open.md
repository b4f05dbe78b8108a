# S-244 A border still changes what becomes of some dark vessels after an outage (open)

**Found by** `TestABorderChangesNoVesselLinkNoteOrAlert`. Of the fresh seeds 1001 to 1200, 13 fail. None has an unflagged double, an unlinked id or another vessel's id.

| seeds | what differs from one sector | cause |
| --- | --- | --- |
| 8 | A dark vessel's note stays on its lost id. It had crossed in an outage of many minutes, and was lost again soon after | probably that the watch has forgotten the new track before a final links it |
| 3, one of them among those | A `lost` alert is not raised | in a seed that we traced, the vessel was lost as it changed hands, so each watch took it for the other's |
| 3 | A dark vessel that one radar sees again is missing for 1 to 5 s | in one, the sector's own final showed it 5 s later than its neighbour's. In another, its live steps rested on a title that was 229 s old |

Seed 16 of `TestCallsAndActsOutlastAStorm` is alike: two overtaking sectors both show a vessel, and its note is on one of the two tracks.

**Tried.** [Four rounds of fixes](../unclaimed-vessels.md), from 35 straits of 40.

## The fifth round

By then 16 of those seeds failed. We traced most of them.

| cause | fix |
| --- | --- |
| A vessel changed hands while it coasted, and each watch forgot it | The sector that held it when it was last measured misses it. At a division, that goes by where it was |
| Word that a vessel was found came after it had been lost again | The word has its second, and ends only an earlier loss |
| Nobody told of the return of a vessel that both sectors had followed | A final tells of any shared id that is back |
| The finals named an heir after the watch had lost it, or had forgotten it as fleeting | Heirs are kept for five minutes, and joined to lost vessels and candidates too |
| After a long gap, the live and final memories gave a lapsed id different successors | Those no longer depend on the very second of the last claim. We first blamed the strands' seeds, and to change those did nothing |
| A sector gave an id back, by a reused label, though the neighbour had found its vessel | An id that has been found is spent |

A track 1.9 km over the border now also keeps its alerts while the neighbour is unheard.

**Cost.** A ship that is lost within 3 s of changing hands can have a `lost` alert in both sectors.

**Left.** Of the fresh seeds 5001 to 5200, 9 still differ: 3 lack a vessel in 2 to 4 finals, 2 differ in a note, 3 in a `lost` alert, and one has an id that nothing lists. We did not trace those. Earlier ones were of these kinds:
- A dark vessel that one radar sees again is shown up to 5 s later than on one sector. Each sector learns its own rate of clutter. To show what the neighbour does not believe in yet would double every newcomer within 2 km.
- A dark vessel that crossed in an outage, and is lost again within seconds, leaves its note behind.
- A sector that was down alone raises no `lost` for a ship that vanishes just as it returns.

**Tests.** `TestABorderChangesNothingForAVesselThatIsLostTwice`. `TestABorderPutsOffNoDarkVesselsReturn` is marked.

## The sixth round

| cause | fix |
| --- | --- |
| A ship's track coasts later in the sector that only has letters of it, so each took it for the other's, and neither listed it | A vessel counts as seen abroad only once it is measured there |
| A neighbour that had glimpsed a vessel for a second counted as following it, so its loss was not told | That takes 15 s |
| An heir was forgotten before the finals named it, and its lost id had no title here | An inherited id counts as a neighbour's |
| A ship that came from a neighbour, and broadcast for 4 s, was not missed | It counts as named |
| A reused label got an id that the neighbour had shown since | That id is spent |

**Left.** On the fresh seeds 11001 to 11200, 9 differed, and we then mended two. Four lack a vessel, all as before this round:
- A dark vessel is believed 1 to 4 s later than on one sector.
- A vessel that changed hands in overtaken finals is missing from one live picture, if its holder catches up just before a second. Both sectors would have to agree on that second beforehand: `TestNoVesselIsMissingAsOneSectorsFinalsCatchUp`, marked.
- A ship that nothing reports leaves the live picture of a sector that was down 17 s before one sector flags it `coasting`.
- After a division within an outage, two live pictures are empty where one sector still draws its unreported vessels.

One has ids that nothing links, one lacks a `lost` alert, and one has a needless one, which is new. None has an unflagged double.
