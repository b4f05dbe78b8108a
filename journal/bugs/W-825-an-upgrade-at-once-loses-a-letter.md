# W-825 An upgrade of stopped nodes can lose a letter, unsaid

**Found by** our own attempt on [S-723](S-723.md), on simulated nodes. It was not tried on real ones, or on earlier programs.

**How it shows.** A sector accepts a report of a vessel in its neighbour's waters, 6.8 s after its time. Its running nodes are killed before the next parcel goes, and start again with new rules. The neighbour's later finals lack the vessel, and say neither `unheard` nor `missed_ms`: 19 runs of 20.
Under the same rules it did not show in 20. The report is safe in its home.

**Cause.** The new rules have no letters of the seconds up to their snapshot. After a change at once, the neighbour excuses those seconds ([H-223](H-223-sectors-that-upgraded-apart-missed-mail.md)) unless a letter proves to have been missed, and one that is never sent proves nothing.

**Fix.** No letter is excused. Every such upgrade now says `missed_ms` for good, which is true: the letters were given up. S-723 says what would save them.
The tests of H-101 and H-223 now bound the second that is named, and how long finals say `unheard`.

**Test.** `TestAnUpgradeOfStoppedNodesLosesNoLetterUnsaid`. `TestAnOutageOfMostNodesLosesNoLetterUnsaid` is its control.
