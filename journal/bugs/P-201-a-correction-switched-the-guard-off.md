# P-201: Once clocks have been corrected backwards, later leaps need no witness
**WRONG, weight 2.** PL9, PV5.

**Steps.** The machines boot with clocks 20 s fast, and are then set right. The cluster recovers. All nodes are restarted. Later two clocks leap 15 s ahead. All twelve sites are right.

**Expected.** A leap of over 5 s is followed only once sites or `confirm-time` agree.

**Got.** It is followed at once. Every prompt report is `late` (866 in 10 s). If the machines booted with right clocks, the leap is held and none is late.

**Cause.** `Clock.reached` (`cluster/log/clock/clock.go`) never expires, and `mayFollow` measures from it. `Save` (`memory.go`) writes `max(offset, reached)`, so it outlasts restarts too. The guard is off, by the largest correction ever made.

**Fix.** `reached` is deleted. It let clocks return from a wrong step back, and such a step is now [held](P-203-clocks-set-back.md).
An older program's file may still hold a time that is too late, so a node that starts takes up no time that is later than every wall clock.

**Test.** `TestACorrectionBackLetsNoLaterLeapPass`.

**Cost.** If the sites shared a wrong step back, the return takes 5 s.

Found by an independent test of 18c5b366, whose script was not kept.
