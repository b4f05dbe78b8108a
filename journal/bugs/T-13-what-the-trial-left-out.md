# T-13 The trial left out the cases in which the picture was overconfident

**How it showed.** `hull-spoofers` read an ANEES of 419, and missed no limit on it.

**Cause.** Runs with attacks, with spoofers among hulls or on a quiet coast had no limit on ANEES, on the share inside or on gross errors. No fault was put in a loop,
no site had two, and none came twice. Revisions in between were never scored, and what was excused was not shown.

**Fix.** [the page on scoring](../../internal/trial/score/README.md) and [the page on simulation](../../scenarios/README.md) say what is now done.
- Every revision of every run is held to promise 5. The limits of 1.1 for wrong sites and 1.2 for hulls are gone.
- Faults take `in_loop`, `on_wrong` and `every_s`. One that comes again is not excused again.
- What is excused has strata of its own, beside the figures with nothing excused.
- A hung tracker makes no vessel due, and a track belongs to the sender of a broadcast that it rests on.
- The scenario `random` draws a whole coast from its seed.

**Cost.** None to the service. Four planted defects in `TestEachKindOfRunHasItsOwnLimits` now miss promise 5 as well as their own limits.

**Left.** A fault's first 20 s are still excused, since what the audit learns takes 11 s to reach revision 0.

**Tests.** `TestEveryKindOfRunIsHeldToPromiseFive`, and those of `excuse_test.go`.
