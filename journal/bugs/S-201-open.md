# S-201: Over slow links, killing one node of three makes sectors miss mail for good (open)
**WRONG (flagged), weight 2.** PB4, PP4. K-11 is excused only when a neighbour really is away; here every sector kept its majority. Script: `S-201.py PROGRAM [--control]`. `MS="90 90 90"` makes every round trip 360 ms.

**Steps.** Two sectors on three nodes, with round trips of 160, 280 and 360 ms. Kill one node for 2 s.

**Got.** Every later final says `unheard`, and 294 of 516 say `missed_ms`. 1 run of 2. `storm.py @slow.plan` also had `unheard` finals for 110 s, under single faults. With no delay, or round trips of 50 ms: none. With the delay and no kill (P-204's runs): none.

**Cause,** not traced. Probably the wait for mail is fixed (`sector/unheard.go`), while elections and each parcel take some round trips.

**Fix.** Scale the wait with the links, as elections are.

**Three more runs, with `MS="90 90 90"`:**
- BUG: 306 of 513 finals say missed_ms [21]
- OK: 0 of 516 finals say missed_ms []
- BUG: 216 of 516 finals say missed_ms [36, 41, 51, 52]

Found by an independent test of 18c5b366. Its script is not in the project.
