# T-6 A broadcast that was false from its first message was believed

**How it showed.** `patchy-spoofers` read an ANEES of up to 754, and `hull-spoofers` 419 in full view of five radars.

**Cause.** Where no radar watches, nothing can tell, and no field said so. Where radars do, the broadcast was vouched for by a relay's copy of
itself, by one stray echo, or by any vessel that it passed over, which wiped out all earlier doubt. An old fix did not count as under way.

**Fix.**
- The flag `unconfirmed` says that no radar or camera bears a broadcast out. It is on the vessel's card, in every form of a picture, and in ASTERIX's PSR bit.
- A report with an MMSI that repeats a status, a heading or particulars is hearsay, and no sighting.
- A broadcast that is *outvoted*, by more than one silent feed beyond those that see it, builds no bond, and its sightings do not count for it.
- The seconds for which it has gone unseen go with its fixes, and must be made up one for one. From 3 of them its ellipse leans towards the vessels that keep station with it, and from 10 it is widened by about 400 m.
- Tracks that were elsewhere while it went unseen are *borrowed*. They make those seconds up eight times more slowly, and build no bond. Before this, seed 6 of `hull-spoofers` read 19.
- A broadcast that lies still where most radars miss it, or lies over 140 m from its echoes, is *unmatched*. The dark vessels nearby then share odds of at least 0.2, which widens it and flags nothing. For a boat that lies where radars once saw it, that is 0.04.
  With 0.04 for all, a lone candidate lay outside the 99% ellipse, and seed 7102 of `hull-spoofers` misled in 15% of its liars' seconds (`TestAnUnmatchedBroadcastSeldomMisleads`). The change costs `harbour` up to 1.5% of area.
- A doubt fades three times more slowly while nothing sees the broadcast. An old fix hides for a while that its sender keeps station.
  Once it has faded below 0.01 it is dropped, since it then prevents no gross error. Letting it fade faster saved more area, but gave seeds 3 and 12 of `patchy-spoofers` gross errors.

**Cost.** A new flag, which older readers pass over. An honest vessel under way that two radars should see, and do not, is `disputed` and wide until they
have learned that they are blind there. In `harbour` 1.0 to 1.5% of honest vessels are flagged, where 0.5% were, and area is about 8% larger.

**A passing echo.** A broadcast that was only faintly doubted was cleared by one radar's track of another vessel, which gave 8 gross errors on seed 5 of `patchy-spoofers`.
A doubt now fades at its slowest while every track that sees the broadcast was elsewhere until under a minute ago. See `TestOneRadarsPassingEchoClearsNoFalseBroadcast`.
Counting every faintly doubted broadcast as unmatched had left 7 of those 8, and cost honest coasts area.

**What no tracker can detect.** Take a false fix that lies on a dark vessel's hull from its first message, and stays there. Now let that vessel be the honest sender, and the liar be dark.
Every report is the same in the two cases, and the second is that of nearly every honest ship. An ellipse that covered the first would have to be as wide for all of them.

**Tried, and dropped.** Counting all doubt down slowly would keep honest vessels wide for minutes after they leave a shadow. Their radar tracks are new then, which is what tells the two apart.

**Tests.** `TestABroadcastIsUnconfirmedUntilARadarBearsItOut`, `TestABroadcastThatWasAlwaysFalseIsNotBelievedAmongHulls`, `TestAFalseBroadcastThatRidesAnotherVesselIsNotBelieved` and `TestAnUnseenBroadcastIsNotClearedByAnotherVesselsEchoes`.
Two more in `broadcast_test.go` check that an honest broadcast is soon believed again. The tests' `wantFlags` passes over `unconfirmed`, and checks every other flag as before.

**Attacked.** With a scripted sender that gives exactly one true fix, 200 m to 5 km from its false ones, at rest and under way. If that fix is its first, it stays inside its ellipse.
If it came later, it was forgotten, so a false fix that rode a dark vessel was still believed. A broadcast now remembers where it leapt to and came back from, for as long as a dark vessel keeps station there,
and its ellipse reaches that vessel (`addVisited`). It is not flagged, since an honest ship whose one stray fix fell on a companion gives the same reports. See `TestOneTrueFixGivesAwayABroadcastThatRidesAnotherVessel`.
Honest boats that radars lose and find again, 60 to 600 m from a companion, showed an older bug: [T-30](T-30-name-passes-to-a-companion.md).
