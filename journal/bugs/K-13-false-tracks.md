# K-13 Quiet coasts with hulls have many false tracks (now an error rate)

**Found by** a review of the recorded results.

**How it showed.** In `few+hulls`, seed 1, 38% of the tracks are false.

**What is left.** [T-123](T-123-boat-keeps-vanishing.md) mended one cause of missed vessels. False tracks have risen, from 40 to 46% on seeds 7001 to 7003. Switching rules off one by one put all of that down to [keeping a shown track](../existence.md#a-shown-track-stays). That stays, since a hidden vessel is worse.

**Mended in part.** Those tracks also claimed to be likely. Their existence is now [capped by their site's record](../newcomers.md).

**Tried.** We held every group of the finals against the truth, on 40 seeds of `random-honest` and two each of six other coasts. Of 46,206 false track-seconds, nearly all are one feed's, and under 40 s old.
We then replayed 27 rules that make a young track wait longer, by its site's record for clutter and the vagueness of its velocity. Each hid about two true seconds for each false one that it saved:
from 15,096 for 6,823, to 51,591 for 20,967. None was kept. In `few+hulls` the radars state 0.995 for their clutter, and no other is known to watch the place.

**Test.** Row 4 of [the scoreboard](../scoreboard.md) holds the rate.
