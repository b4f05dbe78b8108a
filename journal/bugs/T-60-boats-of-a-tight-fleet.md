# T-60 Boats of a tight fleet are missed or doubled (open)

**How it shows.** On 7 of 16 fresh seeds of `fleet`, over 2% of the dark boats have no track or two: 2.5% on average, and 13% at worst. Seed 103 has about 22%.
Four in five of the missed boats lie inside the ellipse of a track that is counted as a neighbour's double.

**Cause.** The radars' own trackers pass from boat to boat, and lose some. Where one radar tells the boats apart, it now decides. Where none does, their tracks are still grouped crosswise.
An assignment that is told the true positions gets about half of our figure, and misses 2% on three of those seeds. [fleets.md](../fleets.md) has what was mended and tried.

**Tests.** `TestFewBoatsAreMissedOrDoubledThoughEveryRadarMixesThem` is marked as expected to fail. `TestRadarsThatMixAFleetsBoatsDoNotOutvoteOneThatTellsThemApart` and
`TestAFleetDoesNotMeltAsItsBoatsDrawTogether` hold what was mended.
