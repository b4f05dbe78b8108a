# S-201 Over slow links, the loss of one node missed mail for good

**Found by** an independent test of 18c5b366.

**How it showed.** With round trips of 360 ms, a kill of 2 s left `missed_ms` in two runs of three.

**Cause.** A final waited 0.9 s for mail, whatever the links. An election and a new courier take many round trips.

**Fix.** It waits for 30 round trips of either log, if that is longer. A parcel gets four more.

**Test.** `TestOverSlowLinksTheLossOfOneNodeMissesNoMail`, in the simulated cluster. It was not run again on real nodes.

**Cost.** With round trips over 30 ms a dead sector delays finals for longer, once: 11 s at 360 ms. Live pictures overtake them after 1.5 s.
