# W-561 A call in the last second before a division missed its ship's alert

**Found by** an independent check of clients' records.

**How it showed.** A ship called and cancelled. 0.7 s before a division it called again without a position, and a site in the other half heard it.
The alert on the ship still said "cancelled", and the new call had a second alert, with no track.

**Cause.** `watch.halve` gave each unread call only to the half in which it lay, and a call without a position lies at its site.
The other half still had it in `CallsTaken`, and was never told of it.

**Fix.** The other half keeps the call as if a letter had brought it. Safety texts and quarantined sites' calls, which a neighbour never takes, stay in one half.

**Test.** `TestACallJustBeforeADivisionIsListedAsWithoutOne` compares the alerts with and without a division, for first calls, repeats and cancellations. 8 of its 16 cases failed.

**Cost.** None is known.
