# S-25 While mail is stalled, the picture at a border is wrong (flagged)

**How it showed.** Three sectors' mail stalled on and off for minutes. Six ids changed without `was` between consecutive finals, two sectors shared a label in 345 tracks, and four accepted broadcasts were in no final.
We ran `borders` in one process, with links stopped one way or both and sectors paused, for spells of 5 to 45 s. That showed ids lost and labels shared, for the causes below. It did not show a change of id between consecutive finals within one region,
which the live run had once, 1.5 km from a border. That was [S-26](S-26-ids-in-an-outage.md), in which mail has no part.

## Fixed

- **An id that gave way to a neighbour's was listed nowhere.** The sector that gave way put it in the `was` of a track that it no longer showed. Now the other lists it, as soon as it hears the rival's claim.
  If that claim is lost or late, notices tell for a minute which of the sender's ids have ended in other sectors' tracks. `was` then has the id some seconds late.
- **After an outage of over 90 s, a vessel without a broadcast got its id back only from one of its sites.** Its strands are forgotten one by one, and only the last was remembered. A paused sector hears its guests first, so it lost the ids of 7 vessels in one run.
  Every strand is now remembered, and 1 is lost. This applies to a coast of one sector too.
- **An id was never listed if its sector lost the vessel before the mail resumed.** A sector now tells, every 5 s for ten minutes, of each vessel that it lost near a border before any neighbour had its id (`border/lost.go`).
  The track with its MMSI, or with most of its labels, lists it in `was`. A dark one that is only on its course lists it in `maybe_was`. After a longer stall it is still listed nowhere.

**Cost.** A new field in notices and checkpoints. The list of forgotten vessels fills faster, within the same bound. It also caused [S-29](S-29-tugs-id-in-was.md).

**Test.** `TestAnIDThatGivesWayToANeighboursIsListedInWas`, `TestAnIDIsListedThoughItsSectorLostTheVesselBeforeTheMailResumed`, `TestAVesselGetsItsIDBackFromWhicheverSiteEndsALongOutage`.

## What cannot be fixed while sectors cannot hear each other

A sector's final is a function of its own log, is due 10.5 s after its second, and never changes. A sector also goes on while the others are down. Suppose that nothing passes between the west and the east.

- **A broadcast that the west accepts, far within the east's waters,** is in no log but the west's. The east's log is the same as if it had never been sent, and so are its finals. The west cannot show it instead:
  its log is the same whether or not the east's own sites hear that ship, so it would double every ship that they do.
- **A vessel that crosses is shown twice, or not at all.** The west's log is the same whether the east's sites see the vessel or not, and whether or not the east got the notice that gave it away. If the west stops showing it, it may be missing. If it goes on, it may be double.
- **Its new id cannot list the old.** If the west first named it after the last mail, or far from the border, the east's log does not hold that name. Making ids from reports does not help, since the two may have no report in common.

The only ways out give up something else that is promised. A final could wait for every neighbour's mail, and one dead sector would then stop all finals. Or a report could be refused until the sector in whose waters it lies has it,
which mends the first alone, and turns away reports that could have been saved. No report is lost: its home exports it.

**So the output says it.** A final now waits for mail until a timeout, a picture lists whose mail it lacks in `unheard`, and tracks near those sectors are flagged `border`. [Waiting for mail](../waiting-for-mail.md) has the design, and what it leaves.

**Test.** `TestWhatStalledMailDoublesIsFlaggedAndWhatItHidesIsUnheard`, `TestAFinalThatLacksAReportSaysWhoseMailThatWas`, `TestStalledMailFlagsNoVesselFarFromTheBorder`.

**Attacked.** The full coast has more strands than the list of the forgotten has room for, and the first sites' were dropped, with all the ids of their vessels. The list now has one entry for each vessel
(`TestAnOutageOfAWholeCoastLeavesEveryVesselItsID`).

**Attacked.** A second reader checked the argument above, and it holds: in each case one sector's log is the same in two worlds that need different pictures. Waiting only when a neighbour is cut off is no way out, since that looks the same as one that is dead.
It shows that nothing can be right *in time*. It does not excuse an id that is never listed once the mail resumes, which happened if its sector had lost the vessel by then.
The fault run that followed had four changes of id without `was`. Three were [S-26](S-26-ids-in-an-outage.md). In the fourth, both sectors had shown the vessel, and one gave way before the other had heard of it.
A run of seed 3131 had two more. We replayed one: a sector that had been frozen gave way as soon as it heard its neighbour, whose `was` had the id 3 s later. To wait for that would only show the vessel twice for those seconds.

**Second reader.** The checker's *an accepted broadcast is shown* now excuses a second only if the broadcast lay in another sector, and one of the two had no majority then or within a second. That is within the contract's "what a neighbour's mail has brought in time". It allows nothing for the time after the fault.

**Long stalls.** A ship was sought for 30 minutes, and only within 20 km of the border. By its MMSI it is now sought anywhere in the sector, for the hour that titles are kept (`TestAShipsIDIsListedAfterALongStall`).
That doubles the notices about lost ships.
A loss now also outlasts any stall, and is told for a minute after it, unless the sector has 100,000 titles. A dark vessel that was lost over 30 minutes before is known only by its labels and course, and only in `maybe_was`.
The tests are `TestAShipsIDIsListedAfterAStallOfHours` and `TestADarkBoatsIDIsACandidateAfterALongStall`.
