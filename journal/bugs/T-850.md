# T-850 A dark boat is hidden if its radar carries it on between echoes that are 10 s apart (open)

**Found by** a sweep of random sites in an attempt at [T-782](T-782.md), and shown through `fuse`. 18c5b366 and f74c4fe4 have it too.

**How it shows.** One radar reports a dark boat each second, with no `seen_ms`, and predicts it between echoes. Of 200 finals, none lacks it with an echo each 5 s, up to 1 with one each 8 s, 62 to 66 with one each 10 s, and 174 with one each 12 s, on three seeds.

**Cause,** by reading. An echo may be clutter, so it makes up for only 5 s and a fifth of the rest of a gap (`stillMissedMs`). Regular gaps of 10 s so add up to 30 s, at which a coasted track goes.

**Test.** `TestABoatIsShownThoughItsRadarCarriesItsTrackOnBetweenRareEchoes` is marked as expected to fail.
