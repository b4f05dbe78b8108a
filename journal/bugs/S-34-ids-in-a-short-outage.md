# S-34 In a harbour, a short outage changes an id without `was` (fixed in part, and flagged)

**How it shows.** `faults --clusters 1 --seed 4305 --faults 5 --outages --scenario harbour` broke *an id stays, or is listed in was* 4 times in 91,760, in five outages of 16 to 30 s. Three were during an outage, and one 16 s after.
Without a network, an outage of 16 s in seed 1 of `harbour` did so 7 times in twelve tries, and the same run with no outage never did.
It is older than the fix of S-32: a02d113 did so 8 times in those tries, though never in one run of seed 4305.

The truth showed far more than the checker: an outage of 16 s gave one vessel in twenty a new id or a neighbour's.

**Found by** the tester of the promises.

**Causes.**
1. Only a vessel that had gone unreported for 15 s was checked when it returned. But sites come back one by one, and a slow link shortens the gap. So for some seconds one poor camera carried every id, and left some on a neighbour for good, even one with another MMSI.
2. After 15 s an id was given up at once, and one report is seldom enough to get it back. The vessel had a new id until more sites returned.
3. Strangers joined a returning vessel's vague group. Its own strands then left, and were taken to have drifted from the strangers, 1.3 km away.
4. A guest whose host had been hidden, or had gone into a third vessel, came out under a new id, and did not list the one that it had been shown under.

**Fix.** A vessel is listed as soon as most of its strands have ended, and keeps its id meanwhile (`listCutOff`). For 15 s after its return, the id goes to whichever vessel is plainly that one, by the odds of S-32, and no other lists it then.
Where none is, it stays with its strands after a gap of up to 30 s. To allow 45 s gave more wrong ids. Strangers in a returning group are nobody's parent (`isUsurped`), and a guest that comes out lists its vanished host, if it was most of that track (`noteReleased`).

We asked the truth whose id each vessel had 24 s after the outage. The first row is of the runs that we tuned on, and all but one of the runs are of `harbour`.

| | vessels | finals: new | another's | revision 0: new | another's |
| --- | --- | --- | --- | --- | --- |
| eight outages of 10 to 30 s | 3,332 | 63, now 26 | 23, now 4 | 29, now 16 | 36, now 17 |
| nine of 8 to 115 s, on fresh seeds | 3,962 | 74, now 50 | 33, now 24 | 43, now 39 | 25, now 16 |
| four runs with no outage | 1,685 | 4 | 1 | 4 | 4 |

Seed 4305 then broke the promise once, by a guest whose host had gone into a third vessel, which we mended next. It also showed [S-44](S-44-labels-exchanged-beside-a-late-scan.md). With both mended, it kept every promise.

**Cost.** One more number for each vessel in memories and checkpoints. The search of S-32 now follows every outage of over 3 s.

**What that left.** Three of ten outages of 10 to 30 s in seed 1 still broke the promise, once each. A single poor site is then all that is back, and its tracks run between neighbours.
We tried not to hand on or list an id in those 15 s. That changed more ids without `was`, and put no fewer on a neighbour.
An id now [stays open, and flagged, until a second site is back](../reacquired.md). The checker counts an id in `maybe_was` as listed.

**Test.** `TestIDsInAHarbourLastThroughAShortOutage`, `TestAGuestThatOutlastsItsHostListsItIfItWasMostOfTheTrack`, `TestASiteThatReturnsFirstFromAShortOutageExchangesNoIDs` and `TestVesselsAbreastKeepTheirIDsInTheFirstPictureAfterAShortOutage`.
`TestIDsInAHarbourLastWhileOnePoorSiteAloneIsBack` has those three outages.

**Second reader.** The harbour's test lost its mark with the same outages and limits. The moored ship's test had been given a new label, in place of its old one: it now has both cases, and both pass.
