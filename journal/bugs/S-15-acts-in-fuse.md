# S-15 `fuse` gave operators' acts to the first sector only

**How it showed.** A vessel sailed into a zone in the second sector, and raised no alert.

**Cause.** An act without a site was taken to be for the first sector.

**Fix.** `sector.ForEverySector` says which acts are for all, and `fuse` follows it unless the act names a sector. The cluster uses it for
limits. Its desk asks the sectors first, and leaves out only those to which an act would mean nothing.

**Cost.** None.

**Test.** `TestAZoneThatIsDrawnInARecordingHoldsInEverySector`.

**Attacked.** Zones were drawn and removed before and after a division, in either half. Each raised its alert exactly when it should
(`TestAZoneInARecordingHoldsInBothHalvesWheneverItIsDrawnOrRemoved`).
