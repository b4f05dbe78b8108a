# S-244 A border still changes what becomes of some dark vessels after an outage (open)

**Found by** `TestABorderChangesNoVesselLinkNoteOrAlert`. Of the fresh seeds 1001 to 1200, 13 fail. None has an unflagged double, an unlinked id or another vessel's id.

| seeds | what differs from one sector | cause |
| --- | --- | --- |
| 8 | A dark vessel's note stays on its lost id. It had crossed in an outage of many minutes, and was lost again soon after | probably that the watch has forgotten the new track before a final links it |
| 3, one of them among those | A `lost` alert is not raised | in a seed that we traced, the vessel was lost as it changed hands, so each watch took it for the other's |
| 3 | A dark vessel that one radar sees again is missing for 1 to 5 s | in one, the sector's own final showed it 5 s later than its neighbour's. In another, its live steps rested on a title that was 229 s old |

Seed 16 of `TestCallsAndActsOutlastAStorm` is alike: two overtaking sectors both show a vessel, and its note is on one of the two tracks.

**Tried.** [Four rounds of fixes](../unclaimed-vessels.md), from 35 straits of 40.

**Test.** `TestABorderChangesNothingForADarkVesselThatIsLostTwice`, marked.
