# E-20 ASTERIX's greatest length is passed on as exact (open)

**How it shows.** ASTERIX can state no length over 127 m, and means by that "this or more". A longer ship that only such a tracker describes is shown as 127 m long.

**What was tried.** Dropping that length was worse, since the alerts then take the ship for a boat of 12 m. A report needs a way to state a lower bound.

**Test.** `TestTheGreatestLengthIsNotTakenForExact`, which is marked.
