# T-60 Boats of a tight fleet are missed or doubled (now an error rate)

**How it shows.** On 24 fresh seeds of `fleet`, 1.2% of the dark boats have no track or two, where the limit is 2%. But six of those seeds are over it, the worst with 7%, and one of `fleet-large` has 3%. Seed 103 has 18%.
A track that is `ambiguous` stands for nearly all of them: 64 boat-seconds on those 24 seeds had none. The flag is on 2 to 80% of a fleet's dark boats.

**Cause.** Boats pass closer than the radars' noise, and the radars' own trackers then follow one boat twice and lose the next. Nearly every such boat has a track on it, made of its neighbour's echoes.
An assignment that is told the true positions gets two thirds of our figure on seeds 601 to 616, and misses 2% on four of them. [fleets.md](../fleets.md) has what was mended and tried.

To choose the number of a crowd's tracks from each radar's count was not built, since the count is already nearly right. On seed 11, 0.38 of the 0.44% that are missed have a track that rests on a neighbour's echoes.

To let a group keep its age when association passes it through a neighbour took the first 30 s of seed 103 only from 27.9 to 27.4%, and [harmed other coasts](K-12-finals-drop-a-vessel.md).

**Tests.** Row 3 of [the scoreboard](../scoreboard.md) holds the rate, on a seed where that assignment fails too.
`TestEveryBoatThatIsMissedOrDoubledHasAnAmbiguousTrack` holds the flag, and limits how many carry it. The other tests of `tight_fleet_test.go` hold what was mended.
