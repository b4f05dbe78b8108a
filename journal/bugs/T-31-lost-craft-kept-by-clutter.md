# T-31 A lost craft's track, kept alive by stray echoes, was shown far from it

**How it showed.** On seed 20065 of `random-honest` the final had 7 gross errors. A craft at 41 knots was rightly shown, and had a second track 720 to 850 m off, with sigmas of 32 to 83 m.

**Cause.** A radar lost the craft in a turn, and carried its track straight on. Twice a single stray echo pulled that track aside, and made it sharp again.
One echo after a long gap makes up for only part of the gap (`reckoning.go`), but the gap went unnoticed. The radar was in a loop, and took its own reckoning back from the others,
which changed the velocity by a few centimetres a second. Only an unchanged velocity was taken for a lack of echoes.

**Fix.** A report without an MMSI is also no measurement if its velocity is only stirred while its ellipse goes on growing, or if its ellipse narrows with next to no correction.
An echo corrects a track by about as much as it sharpens it.

Seed 1942 had one gross error from a neighbouring case: stray echoes made a new track of 77 knots. A young lone track of over 55 knots now counts as likely clutter (`judge.go`).

**Cost.** Such a fast craft that one feed alone sees is shown some seconds later. On seed 20065, 5.1% of the vessels are missed, where 5.0% were.

**Tried, and dropped.** Passing over only the reports that kept their velocity left all 7 errors, and allowing for a growing ellipse alone left 4.

**Tests.** `TestALostCraftsTrackThatALoopCarriesOnIsNotBelieved`, and seed 1942 in `TestSmallHonestCoastsOfHullsAreConsistent`.
