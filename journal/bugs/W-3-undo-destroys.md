# W-3 Undo destroyed the zone or note that it should have brought back

**How it showed.** After 4,100 acts of any kind, an operator changed an old zone or note and undid that a second later, and it was gone altogether.
With 256 zones, undoing a removal put another zone out of force.

**Cause.** The book dropped the oldest act that no longer mattered, which was the one just replaced. And it skipped any zone beyond the 256th.

**Fix.** The book drops acts in the order in which they were replaced, and counts acknowledgements apart. When it does drop one, it marks the act that
replaced it, and an undo of that is refused. So is an undo that would pass the bound on zones or notes. The book itself never leaves out a zone.

**Cost.** The book holds up to 4,096 more acts. If the first version's book had already dropped acts, the oldest that it has of each zone and note cannot be undone, since nothing says what they replaced.

**Tests.** `TestAnUndoBringsBackWhatWasThere`, `TestAnUndoPushesNoConfirmedZoneOutOfForce` and `TestAnUndoThatCouldNotBringBackWhatWasThereIsRefused`.

**Attacked.** Three seeds each drew and removed 40 zones 10,000 times, with about 280 undos of new and old acts. The zones always matched a model that forgets nothing, and 9 to 15 undos were refused aloud.
