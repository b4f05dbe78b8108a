# T-104 A dark boat that slowly left a buoy had no track for 2 km

**Found by** an independent test of the fusion.

**How it showed.** It was only a source of the buoy, at weight 0, for 13 minutes.

**Cause.** It passed for a source that had drifted. Random scenes then showed two more causes: the buoy's supposed hull grew as fast as the boat left, and the freed boat was listed as that hull's end.

**Fix.** As for [T-103](T-103-distress-at-a-buoy.md). A hull at rest also learns no length from a scatter that its echoes' velocities have steadily opened, and what has sailed from it is not its part.

**What failed.** The same rule for vessels under way doubled 12% of the long ships in `few+hulls+dark`, for 5.7%.

**What is left.** In 2 scenes of 16, the boat still lacks a track of its own for up to 14 s after it is 200 m off.

**Test.** `TestWhateverSlowlyPassesABuoyIsShownOnceItIsClear`.
