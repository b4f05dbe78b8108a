# T-17 A misaligned radar on a quiet coast doubles vessels with sharp ellipses

**How it showed.** Seeds 11, 15, 65 and 91 of `random` read an ANEES of 6 to 77. Each has a few radars, under twenty vessels, and an offset of bearing or range.

**Cause.** An offset is looked for only on a dozen shared vessels, since with fewer one odd object would shift a sound radar. So the radar's tracks stayed apart, and sure of themselves.

**Fix.** Where a site has too few shared vessels, two groups that move alike within a kilometre are widened towards each other, if they have no site in common
and each lies in the range of the other's radars (`unaudited.go`). Seeds 15 and 91 then meet promise 5, and seed 11 reads 4.

**Cost.** None was seen on `few` or `patchy`.

**Still open.** The vessels are still shown twice, and those that only the misaligned radar sees are as wrong as before.
On `patchy+mixed`, seed 503, a radar whose ranges are 154 m short lies among a multiplying loop. It is widened nine times and never shifted, and the run reads 1.2, with 97.4% inside.

**Tests.** `TestAMisalignedRadarLeavesAQuietCoastConsistent`. `TestAMisalignedRadarIsCorrectedOnAQuietCoast` and `TestAMisalignedRadarIsCorrectedAmongWrongSites` show what is left.
