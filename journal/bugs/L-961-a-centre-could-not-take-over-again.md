# L-961 A centre could not go on if the other was lost as it returned

**Found by** losing a centre at each tenth of a second of its return, in the simulation ([the runs](../promise-runs.md)).

**How it showed.** A centre of one node had taken over. The other came back, and was lost again before it voted. The survivor stopped. `admit --take-over` said that there was nothing to take over, or that too few nodes could be heard. No report was lost.

**Cause.** A log that is to have two replicas saves a record only on both. But it counted as being in two centres only once both voted, so until then no takeover was allowed. The more there is to copy, the longer that lasts.

**Fix.** A log of which every majority spans both centres counts as being in two at once.

**Not mended.** A centre that never heard of the other's takeover can take over too, without what the other acknowledged alone. The command and the guide now say so.

**Test.** `TestACentreThatIsLostAsTheOtherReturnsTakesNoAcknowledgedReportAlong`. We ran it once at 12 moments from 0.2 to 1.7 s, with 1 + 1, 2 + 1, 1 + 2 and 2 + 2 nodes and either centre lost.
