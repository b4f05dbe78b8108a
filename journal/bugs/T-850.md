# T-850 A dark boat is hidden if its radar carries it on between echoes that are 10 s apart

**Found by** a sweep of random sites in an attempt at [T-782](T-782.md), and shown through `fuse`. 18c5b366 and f74c4fe4 have it too.

**How it shows.** One radar reports a dark boat each second, with no `seen_ms`, and predicts it between echoes. Of 200 finals, none lacks it with an echo each 5 s, up to 1 with one each 8 s, 62 to 66 with one each 10 s, and 174 with one each 12 s, on three seeds.

**Cause,** by reading. An echo may be clutter, so it makes up for only 5 s and a fifth of the rest of a gap (`updatedAfter`). Regular gaps of 10 s so add up to 30 s, at which a coasted track goes.

**What failed.** Letting an echo make up for half of the rest. An independent test then found the boat in every final at 10 and 12 s, and missing from 3 to 12 at 15 s, and from 122 at 20 s.
But a sunk ship's track that took a clutter echo every 12 to 25 s raised no `lost`, in 16 runs of 16, where it always had. With random clutter at 0.05 a second, that was 5 runs of 20, for 1. The two inputs are nearly the same, so the change was left out.

**Fixed by [two clocks](../two-clocks.md).** The boat stays shown, and from echoes over 10 s apart also raises `lost`. `TestABoatIsShownThoughItsRadarCarriesItsTrackOnBetweenRareEchoes` holds that.
