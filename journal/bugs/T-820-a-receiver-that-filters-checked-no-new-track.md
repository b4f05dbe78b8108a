# T-820 A receiver that filters its fixes checked no radar after a start

**Found by** `TestHonestLoopsLeaveFewTracksUnchecked`. [T-622](T-622-a-relay-that-adds-or-drops-an-mmsi.md)'s fix brought it, and no release has it.

**How it showed.** 5.6% of an honest coast's tracks were `unchecked`, for a limit of 5.

**Cause.** That fix made any named track that a filter has been at wait until it could be told from a copy. Of the 549 verdicts that a named track's wait left `unchecked`, 537 were of a receiver's. In all, both tracks were new.

**Fix.** A receiver's track does not wait while the other is new too. Any other site's does, and so does a receiver's that begins beside an older track.

| which named tracks wait | `unchecked`, seeds 1 to 4 | scenes of 60 in which a receiver's copy breaks the bound: from the start | from 70 s |
| --- | --- | --- | --- |
| all but bare fixes | 5.62, 5.40, 5.06, 5.79% | 32 | 0 |
| none | 4.80, 4.28, 4.88, 4.35% | 33 | 46 |
| now | 4.82, 4.31, 4.88, 4.96% | 33 | 0 |

**Cost.** It widens [T-740](T-740-a-receiver-that-relays-a-radar.md). The failing scenes have 1,576 boat-seconds outside the bound, for 1,341.
We found no rule without that cost: until ten velocities can be compared, a copy gives the same reports as a receiver that filters.

**Tests.** `TestHonestLoopsLeaveFewTracksUnchecked`. `TestACopyOfUnsentStatesIsNoWitnessThoughAReceiverNamesIt` holds the other side.
