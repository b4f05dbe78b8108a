# T-6 A broadcast that was false from its first message was believed

**How it showed.** `patchy-spoofers` read an ANEES of up to 754, and `hull-spoofers` 419 in full view of five radars.

**Cause.** Where no radar watches, nothing can tell, and no field said so. Where radars do, the broadcast was vouched for by a relay's copy of
itself, by one stray echo, or by any vessel that it passed over, which wiped out all earlier doubt. An old fix did not count as under way.

**Fix.**
- The flag `unconfirmed` says that no radar or camera bears a broadcast out. It is on the vessel's card, in every form of a picture, and in ASTERIX's PSR bit.
- A report with an MMSI that repeats a status, a heading or particulars is hearsay, and no sighting.
- A broadcast that is *outvoted*, by more than one silent feed beyond those that see it, builds no bond, and its sightings do not count for it.
- The seconds for which it has gone unseen are kept with its receivers' tracks, and must be made up one for one. From 10 of them, its ellipse is widened by about 400 m.

**Cost.** A new flag, which older readers pass over. An honest vessel under way that two radars should see, and do not, is `disputed` and wide until they
have learned that they are blind there. In `harbour` 1.0 to 1.5% of honest vessels are flagged, where 0.5% were, and area is about 8% larger.

**Left.** Scored by the rule of [scoring.md](../../docs/scoring.md#limits), 3 seeds of 12 of `patchy-spoofers` had up to 9 gross errors, and seed 6 of 8 of
`hull-spoofers` read 19: there a false broadcast keeps station on another vessel's echo for over half a minute, and so earns its trust back.
Counting the doubt down more slowly would keep honest vessels wide for minutes after they leave a shadow.

**Tests.** `TestABroadcastIsUnconfirmedUntilARadarBearsItOut` and `TestABroadcastThatWasAlwaysFalseIsNotBelievedAmongHulls`.
`TestAFalseBroadcastThatRidesAnotherVesselIsNotBelieved` shows what is left. The tests' `wantFlags` now passes over `unconfirmed`, and checks every other flag as before.
