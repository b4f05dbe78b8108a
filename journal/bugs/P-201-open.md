# P-201: Once clocks have been corrected backwards, later leaps need no witness (open)
**WRONG, weight 2.** PL9, PV5. Script: `P-201.py PROGRAM [--control]`.

**Steps.** The machines boot with clocks 20 s fast, and are then set right. The cluster recovers. All nodes are restarted. Later two clocks leap 15 s ahead. All twelve sites are right.

**Expected.** A leap of over 5 s is followed only once sites or `confirm-time` agree.

**Got.** It is followed at once. Every prompt report is `late` (866 in 10 s). If the machines booted with right clocks, the leap is held and none is late.

**Cause.** `Clock.reached` (`cluster/log/clock/clock.go`) never expires, and `mayFollow` measures from it. `Save` (`memory.go`) writes `max(offset, reached)`, so it outlasts restarts too. The guard is off, by the largest correction ever made.

**Fix.** Remember the *time* that was reached, not the offset, or drop `reached` once sites bear out the corrected time.

Found by an independent test of 18c5b366. Its script is not in the project.
