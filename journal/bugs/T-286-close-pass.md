# T-286 Two dark boats stayed one track after a close pass (mostly mended)

**Found by** [random close passes](../close-neighbours.md), while looking for [K-14](K-14-ids-pass-to-a-neighbour.md).

**How it showed.** In 16 passes of 300, one boat had no track once the two were 250 m apart again. No radar saw both, in those that we read.

**Cause.** Their parting echoes were learned as a hull, which grew just as fast. That was guarded against only at rest. And a boat that did leave the group was hidden as a track that had drifted, for up to 440 m.

**Fix.** For five minutes after two lasting groups have become one, echoes that sail apart make no hull, and one that draws away as it states is shown (`mayHoldTwo`).

**What failed.** Both rules for every vessel under way. Doubled long ships rose from 6.9 to 10.9% in `few+hulls+dark`, and a dragged track that states its drag was shown.

**What is left.** About 4 passes in 1,000. In the one that we traced, the boats parted at 150 m and were joined again.

**Tests.** `TestAfterAClosePassEachBoatIsShownAndHasOrHasListedItsID`. `TestEvenTheHardestPassesEndInTwoTracks` is marked as expected to fail.
