# T-8 Long ships were taken for points until long ships broadcast

**How it showed.** With honest sites, `few+hulls+dark` read an ANEES of up to 3.8, with 83% inside. A ship of 292 m was three sharp tracks.

**Cause.** Most of the allowance for hulls waited for proof, which only broadcasting ships of over 80 m could give.

**Fix.** Hulls are assumed until the reports show none (`solidity.go`). Broadcasting ships can show that, and so can a busy coast on which no well-seen vessel looks long.
- While they are assumed, two groups that would be one ship are widened towards each other, and both are still shown. A vessel that only one feed sees is given a hull of 70 m.
- Once dark vessels look long, hulls are likely, and every dark vessel gets the usual allowance.
- A track is still hidden as a piece only on the evidence of broadcasts.

To assume all of it on every dark coast made `small+dark` twice the oracle's area, and would have needed a setting in the coast file and changes to a dozen tests.
Letting a busy coast show that it has no hulls needs neither.

**Cost.** Area, on coasts of points where no long ship broadcasts and few vessels are well seen. `patchy+dark` went from 1.05 to 1.55 times the oracle's,
and `small+dark` from 1.16 to under 1.2. A lone report with a sigma of 10 m is shown at 11.8 m, so the sectors' transcripts changed.

**Left.** Where only one or two radars see long ships and none broadcasts, about 97% are inside on some coasts: see [the random coasts](../random-coasts.md).

**Test.** `TestLongShipsAreInsideTheirEllipsesWhereNoneBroadcasts`.

**Found on the way.** With the changed pictures, `TestANoteStaysOnAVesselThatKeepsItsID` lost one note. Its dark vessel had borne a neighbour's MMSI for its first seconds,
and the note was tied to that MMSI, though the neighbour had long had it back. A new note no longer takes an MMSI that its track has lost to another.
