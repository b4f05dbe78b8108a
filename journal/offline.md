# Offline fusion: which pictures are written

**Outcome.** Once a region has had a track, every one of its seconds is written, even an empty one.

The contract asks for every second from the first scan to the last, for each region with tracks. Our first attempt wrote a
region's second if its revision 0 or its final had tracks. A test that delays every scan by 9 s then found 64 finals in
place of 55: a delay changes revision 0, and so it changed which empty finals were written. Now a region is written
without holes once it has had a track. Empty pictures just before its first track, and at the edges of a long silence,
can still differ with the delays. Finals with tracks cannot.
