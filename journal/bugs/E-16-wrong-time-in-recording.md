# E-16 One wrong time in a recording lost the rest of it

**How it showed.** One digit of a time after a checksum was wrong. The replay lasted 10,060 s in place of 600, and never reported the
vessel again.

**Cause.** The replay's clock went to the greatest time that it had seen.

**Fix.** The replay looks four messages ahead, and refuses a leap that half of them contradict. A first or last message is refused if
it lies over ten minutes from the others. One wrong time no longer makes the AIS reader forget names.

**Cost.** A true first or last message beside such a gap is refused too.

**Test.** `TestOneWrongTimeInARecordingCostsNoOtherMessage`, now with six cases, and `TestAGapInARecordingIsBelieved`.

**Attacked.** With one to three wrong times in a row, from 20 s to a day, the vessel was still reported throughout. Two or three that are all a day early at a recording's start, or three that are late at its end, are taken for a true gap, and the replay waits it out.
