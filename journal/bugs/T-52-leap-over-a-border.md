# T-52 A broadcast that leapt over a border was trusted

**Found by** a tester of the fix of [T-48](T-48-liar-beyond-a-border.md). **Partly fixed.**

**How it showed.** A ship 2.6 km short of a border leapt 5 or 8 km across it. It was shown with a sigma of 12 m, no flag and no alert, for good. With no border it is `disputed` at once, and has a `spoof` alert in 20 s.

**Cause.** A sector has only the reports within 2 km of its waters. One saw a silence, and the other a newcomer.

**Fix.** A sector whose label departs tells its neighbours where it last heard that MMSI (`tracking/exit.go`). One that has a newcomer of that MMSI from just then, further off than it could have sailed, gives it the leap. If the first hears the sender in its old place again, it takes that back, so a stray fix or a namesake leaves no doubt.

**Cost.** For 30 s, notices have an entry for each broadcast that has left the sector's reach. The checkpoint has a new field. It needs the mail in those 30 s ([S-25](S-25-stalled-mail.md)).

**Tests.** `TestALeapOverABorderIsDoubtedUntilItIsUndone`, which failed first, and `TestANamesakeBeyondABorderIsNotTakenForALeap`.

**Still wrong,** each with a marked test:

- The word goes with a final's notice, so the leap is believed for 3 s or so in the finals, and about 13 s in revision 0 (`TestALeapOverABorderIsDoubtedAtOnce`). Until then the second sector has nothing to tell it from any new ship.
- One that is silent for 15 s first has no strand left to depart from, and is believed for good (`TestALeapOverABorderInAShortSilenceIsDoubted`). A tester of this fix found that, and no fix was tried.
- A broadcast that is heard in both places by turns is believed in both (`TestABroadcastThatFlitsOverABorderIsDoubted`). Two honest ships that share an MMSI and a label look just the same.
- The watch times a `spoof` alert by the jumps that it has seen itself. In the next sector a liar is `disputed`, but its alert comes as for one that radars do not see: after 400 s where there are few. One that was open ends as the liar crosses (`TestALeapOverABorderRaisesAnAlertWithinAMinute`).
