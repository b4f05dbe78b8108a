# S-72 A vessel that crosses a border in an outage is shown twice, with no flag (flagged)

**How it showed.** Three sectors lost their majority five times, for 11 to 34 s ([run 156](../promise-runs.md)). Four seconds after one outage, revision 0 showed three vessels in both sectors, under two ids and without `border`.
Two finals, of seconds near an outage's end, did the same for one vessel each. Each double lasted a second.

**Cause.** We had guessed that each sector begins a new track, too far from the border for [the flag](S-31-new-vessel-at-a-border.md). In the test, both knew the vessel again.
But the holder had claimed nothing while it saw nothing, so the neighbour's first final found the title lapsed, and made another id. The finals settled that in 2 s.
The neighbour's live steps kept its id for 11 s, and the flag for lacking mail ended sooner.

**Fix.** The flag no longer rests on mail alone. Until the neighbour says that it follows an id, a track has `border` if it lies in that neighbour's waters, or lists an older id that the neighbour holds.
That word was mailed only along with claims, so a sector with none never sent it. Now it does.
To put the lapse off would remove most of these doubles, but a vessel that its holder has not found again would then be missing. That was not built.

**Test.** `TestAVesselThatCrossesInAnOutageIsShownOnceOrFlagged` has 40 outages of 11 to 130 s: of both logs, of either, and of the sites. No flag may outlast one by 30 s.

| of 139,077 sightings | doubled, no flag | one track flagged | both | single, flagged |
| --- | --- | --- | --- | --- |
| before | 7 | 803 | 745 | 6,893 |
| the first form of the fix | 0 | 55 | 1,500 | 8,361 |

That form also flagged a new vessel at a border for a second too long. So a new title now has 6 s to be answered, and only the younger of two ids is flagged for listing the other. The test does not reproduce the doubled finals of run 156.
