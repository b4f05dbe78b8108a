# E-2360 A trail calls a second `not_shown` before its final has come

**Found by** `TestEveryFinalOfABlackoutIsGivenAmongFarSectors`, which failed in two runs of three. Three real nodes showed it after a pause of 40 s.

**How it showed.** Just after a blackout, a trail called 21 seconds `not_shown`. Their finals came seconds later, and showed the vessel as it coasted. A client asks again after `awaiting_final`, and not after `not_shown`.

**Cause.** History had begun to list an outage as a gap (H-1002), and a second got the first cause that covered it. So one sector's outage also hid another's `not_kept` or `sector_unavailable`.

**Fix.** `not_shown` is given only to a second that has no other cause, in trails and in passages.

**Test.** `TestASecondIsCalledNotShownOnlyIfNoSectorLacksItsFinal`.

**Cost.** None.
