# W-222 Copies of cleared calls emptied the list, and came back

**Found by** an independent test of calls for help on real nodes.

**How it showed.** After 300 calls were acknowledged with `also` and had ended, `limit=200` listed nothing, though a warning was open. Without a limit 42 were back.

**Cause.** `also` reached no copies. A list hid them only after each sector had applied its limit, and for 256 callers at most.

**Fix.** An acknowledgement is saved for the copies of every id in it. For a copy that is raised later, a list asks about all its callers, and asks again with a higher limit if cleared copies took up room.

**Test.** `TestCopiesOfClearedCallsNeitherComeBackNorFillTheList`.

**Cost.** On several sectors, a list takes one more round of questions for each 256 callers, and an acknowledgement with `also` takes two more. A late copy stays in its sector's own list, so it costs every list that round.
