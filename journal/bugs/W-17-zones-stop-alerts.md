# W-17 Zones within their limits stopped the alerts, and could not be removed

**How it showed.** With 12,000 vessels, 40 zones of 2,000 corners took a second's work from 0.07 s to 2.7 s. No zone could then be removed.

**Cause.** Each test of a vessel walked every edge. And each write first asked the watch, which was behind.

**Fix.** A ring has a tree of boxes over its edges, and a test opens only those that lie over its point. A spiral or a slanting comb defeats that, so the desk measures how many boxes
lie over one place, and refuses a zone that would take the sum over all zones beyond 8,192. That admits 256 winding shores of 2,000 corners. A removal is logged though a watch does not answer.

**Cost.** Some sets of zones that were accepted are now refused. Those that are in force stay so.

**Tests.** `TestZonesWithinTheirLimitsCostLittleOfEachSecond`, `TestARingsBoxesChangeNoAnswer`, `TestZonesThatTogetherCostTooMuchAreRefused` and `TestAZoneIsRemovedThoughAWatchDoesNotAnswer`.

**Attacked.** 256 squares that each held all of 12,000 vessels are within the limits, and took 14 s a step. No time now goes on an entry that would find no room, and that step takes 0.7 s on a busy machine
(`TestZonesThatHoldEveryVesselNeitherStopTheWatchNorHideAnEntry`).
