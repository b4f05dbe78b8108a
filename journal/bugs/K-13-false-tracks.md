# K-13 Quiet coasts with hulls have many false tracks (open)

**Found by** a review of the recorded results.

**How it showed.** In `few+hulls`, seed 1, 38% of the tracks are false.

**What is left.** [T-123](T-123-boat-keeps-vanishing.md) mended one cause of missed vessels. False tracks have risen, from 40 to 46% on seeds 7001 to 7003. Switching rules off one by one put all of that down to [keeping a shown track](../existence.md#a-shown-track-stays). That stays, since a hidden vessel is worse.

**Test.** `TestFewTracksOfAQuietCoastWithHullsAreFalse` is marked as expected to fail.
