# T-2201 After a close pass a boat can have the other's id, unflagged (open)

**Found by** 200 drawn passes of two dark boats, in which a radar that sees both has only the first while they are within 50 m. The rules from before [K-12](K-12-finals-drop-a-vessel.md)'s last fix do the same.

**How it shows.** In three of them one boat ends with the other's id, without `reacquired`, and its own is in neither `was` nor `maybe_was`. A note would pass to the wrong boat.

**Cause.** Not traced.

**Test.** `TestABoatThatTakesTheIDOfOneThatARadarHadLostIsFlagged`, marked.
