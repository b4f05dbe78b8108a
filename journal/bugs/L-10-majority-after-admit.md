# L-10 After `admit`, two disks of five acknowledged a report

**How it showed.** Three of five went on after an `admit`. One more was killed, and the last two answered `accepted`.

**Cause.** Only the present nodes become voters, so Raft committed with two of three. The simulation skipped its count of copies after an admission.

**Fix.** Raft still commits so, or an absent node could not rejoin while one of the three is down. But the roster is marked `Short`, and a record is then confirmed and shown only once `Roster.Majority` replicas have it.
The leader clears the mark in an entry of its own: with seed 3159 the simulation showed that what follows a promotion may still be committed by the few.

**Cost.** While a roster is short, followers show a record up to a beat later, which is 0.1 s. Rosters and beats have a new field each.

**Test.** `TestAfterAnAdmitTwoOfFiveReplicasAcknowledgeNothing` and `TestAfterAnAdmitARecordNeedsThreeOfFiveAndAnyThreeWillDo`. The simulation counts the copies of all that is confirmed or shown, in every epoch.
With this fix and that of L-9 it ran 5,208,779 faults, with 4,645 admissions, and found no loss and no stall: 4,160 storms from seed 1000, and 17,384 from seed 10000.
At 213722e, after the last change to the consensus, it ran 5,005,468 more from seed 800000, with 4,465 admissions, and again found none.

**Attacked.** `make operations` struck five replicas with three kinds of `admit`, an old disk, a frozen peer and a dead node, from seed 32. Every acknowledged report was kept.
