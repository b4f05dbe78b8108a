# C-1002, C-1016 A chart's position was misread, and a time to come taken for yesterday's (fixed)

**Found by** using the console in a browser, as an operator would.

**How it showed.** `56°18'.9N` landed 1.9 km off. A manual track's time of 61 minutes ahead was saved as yesterday's.

**Cause.** The marks of degrees, minutes and seconds were turned into spaces, so ".9" became seconds. A time of day was moved back a day unasked.

**Fix.** `picture/positions.ts` keeps the marks, moves one that stands before a fraction, and refuses one that is out of its place. The forms of manual tracks and zones show how they have read each position. A manual track's time that is still to come is refused, with the advice to add its date.

**Tests.** `aim.spec.ts`, and "a position is read as it is written at sea" in `picture.spec.ts`.
