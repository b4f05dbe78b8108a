# H-34 The checker called a saved scan lost

**How it showed.** `faults --clusters 1 --seed 4304 --faults 25 --leaders --scenario bay+mixed` said that 152 acknowledged reports were lost. They were one scan, the last of a site whose clock was 1.4 s ahead.

**Cause.** The checker was wrong. It exported up to half a second after the load's end, and that scan's time was later. We read n1's disk, and its history has all 152 as accepted.

**Fix.** The checker exports the 2 s more by which an accepted report can be ahead.

**Cost.** None.

**Test.** `TestAReportFromAClockThatIsAheadIsSoughtBeyondTheEnd`, which also shows that such a report is missed if it is really lost.
