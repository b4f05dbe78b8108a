# T-464 Two ships with one MMSI across a border were disputed for good

**Found by** an independent test of T-52's fix, which caused it. No release had it.

**How it showed.** One receiver heard them every 10 and 3 s, 6 km either side of a border. One was `disputed`, with a sigma of 8.5 km, in 290 of 875 finals.

**Cause.** When both fixes fell in one second, the home forgot the MMSI's past, and any open leap without ending it. The next change of label was a first leap again.

**Fix.** Such a second keeps two labels' fixes. The past goes on to one that it was not on, which can end a leap but begins none. Through `fuse`, no final is disputed from 20 s on, on four seeds.

**Not chosen.** To skip a shared second. A ship that is only ever heard in such seconds would never clear the other.

**Cost.** One more fix for each MMSI and open second. A namesake's first fix still looks like a leap until the other is heard again. So the `spoof` alert that the pair raises anyway can speak of a jump.

**Test.** `TestNamesakesThatAreAtTimesHeardInOneSecondHaveNotLeapt`.
