# T-971 Some sinkings in a harbour raise no `lost` (open)

**How it shows.** On seeds 1 to 18 of `harbour-drill`, 22 of 144 sinkings raise no `lost` within three minutes. Most are of dark boats.

**Cause.** The sites' tracks of the boat take clutter or a neighbour's echoes, and its id ends in that neighbour's track. [sinkings.md](../sinkings.md) has what was tried.

**Test.** `TestEachSinkingInAHarbourRaisesAnAlert`, which is marked as expected to fail.
