# S-72 A vessel that crosses a border in an outage is shown twice, with no flag (open)

**How it shows.** Three sectors lost their majority five times, for 11 to 34 s ([run 156](../promise-runs.md)). Four seconds after one outage, revision 0 showed three vessels in both sectors, under two ids and without `border`.
Two finals, of seconds near an outage's end, did the same for one vessel each. Each double lasted a second.

**Cause.** Not traced. Probably each sector begins a track of its own after the gap, and the vessel is by then too far from the border for [the flag](S-31-new-vessel-at-a-border.md). We did not try earlier commits.

**Test.** `TestAVesselThatCrossesInAnOutageIsShownOnceOrFlagged` is marked as expected to fail. In one of its five outages, revision 0 doubles two vessels, for 1 and 3 s, from 10 s afterwards. It does not reproduce the doubled finals.
