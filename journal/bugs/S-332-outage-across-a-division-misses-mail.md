# S-332 An outage of all nodes that spanned a division missed mail

**Found by** the fix of [S-104](S-104-outage-across-a-division.md), and again by an independent test of the core.

**Cause.** Both halves cut the whole's last finals, after their logs have parted. Those must be the same in both, so they could not wait for a third sector's mail.

**Fix.** If those finals lack an awaited neighbour's mail when the time comes, the sector puts the division off to the next half minute (`sector/division_time.go`).
We had thought that the directory must agree on the new time. But nothing outside the sector's own log learns of a division until it is made.
The rule reads only logged mail, so `fuse --mail` decides alike. A gap in the stamps would have been simpler, but exports have no ticks.
Mail that is up to 3 s behind at three tries in a row is enough, or very slow links could put it off for ever. We first allowed that at any later try, but one may fall while the mail is still catching up. A division that earlier rules agreed on keeps its time.

On three real nodes, all three sectors said `missed_ms` and `unheard` before the fix, and none after.

**Tests.** `TestAnOutageThatSpansADivisionMissesNoMail`, `TestADivisionWaitsForItsNeighboursMailUnlessThatIsAlwaysSlow`. Sixteen more simulated outages missed none: they began within 2.5 s of a division, and lasted 1 to 35 s, over delays of up to 180 ms.
S-104's test demanded the division straight after the outage, and so now has a coast of one sector.

**Cost.** A division can come a half minute or more after the `at_ms` of its answer, and over slow links a minute later with no fault. Snapshots have one more field.
