# K-26 A sector that falls behind after agreeing to divide stalls its new half (open)

**Found by** a trial of a hot strait on six nodes.

**How it shows.** `fifty` with 4,000 vessels in the strait, one core a node, and `divide` just after the load began. The new half's sites had no verdicts for 30 s, and 348,630 timely reports were refused. It then recovered unaided. No node passed 3,691 MiB.

**Cause.** A new half on other nodes starts from the last stretch of the whole. That is closed only once the steps and the writer have got there.

**Tried.** From the agreement on, history no longer gave way to the steps. The wait was then 33 s, in one run on a machine that was twice as busy. That shows no gain, so it was taken back.
The cure is for the new half to give verdicts from the whole's log alone, and to take the memories later. That was not built.
A division can now be [put off](S-332-outage-across-a-division-misses-mail.md), and could be here too. We chose not to: the sector would then stay overloaded, with all its pictures and alerts stalled, where it now recovers unaided.

**Test.** `TestANewHalfGivesVerdictsThoughTheWholeFellBehindAfterAgreeing`, which needs `-full-load`.
