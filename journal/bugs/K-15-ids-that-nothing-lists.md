# K-15 Some ids end, and no `was` lists them

**Found by** fault runs: three in the upgrade from c3c00e42, and one of revision 0 as an outage ended. We did not run that upgrade again.

**How it showed.** We looked for such ids in 120 random straits with a border. About 50 had one, many with no fault. Those that we traced were the second tracks of vessels that were shown twice, with `border`.

**Cause.** A sector told which of its ids had ended in a neighbour's track only if they had titles. It also shows untitled ones on its border.

**Fix.** It keeps those for a minute, and tells of them too. No final of the 120 straits now has such an id; there were 14. Of 200 fresh straits, one has. It costs a small map in each register.

**Test.** `TestAnIDThatAFinalShowedWithoutATitleIsListedInWas`, and every seed of `TestABorderChangesNoVesselLinkNoteOrAlert`.

**Ids that only live steps showed** were 42 in those straits. Finals must not depend on live steps, but the watch follows them all. It now notes the ids that it has shown near a border, and notices tell the neighbour for a minute (`alerts/shown_ids.go`).
That one adds them to `was` as it draws a live picture, so they take none of the tracker's three places. In 60 straits, 14 ids still left the picture unlisted. The three that we traced were back on the same vessel within 11 s.
It costs a list in notices. `TestAnIDThatOnlyLiveStepsShowedAtABorderIsListedInWas` shows it.
