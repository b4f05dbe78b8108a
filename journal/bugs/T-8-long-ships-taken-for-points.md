# T-8 Long ships were taken for points, or for short ships (partly open)

**How it showed.** With honest sites, `few+hulls+dark` read an ANEES of up to 3.8, with 83% inside. After a first fix, 43 of 189 small honest
[random coasts](../random-coasts.md) still missed promise 5, at worst with 7.6 and 69%.

**Cause.** The allowance for hulls first waited for proof, which only broadcasting ships could give. Then it was that of a usual ship, of 70 m.
That is right on average over many coasts, but a ship of 300 m is outside such an ellipse for as long as it is seen, and may be a tenth of a coast's traffic.
The allowances for a misdescribed ship had the same flaw.

**Fix.** Hulls are assumed until the reports show none (`solidity.go`), and one or two broadcasting ships cannot show that. Meanwhile:
- A length that nothing tells is taken to be 400 m (`unmeasured.go`). That is added after fusion, so it moves no track and blinds no check. It falls with each further feed,
  and with each vessel of the coast that is well seen and not long.
- Two groups that would be one ship are widened towards each other, and both are shown. A track is hidden as a piece only on the evidence of broadcasts.
- A broadcast that no radar can check is widened to reach the centre even if it has bow for stern. So is a ship that states no size, or an antenna exactly amidships.
- Where hulls are likely, every variance of position is raised by 30%, since errors there have long tails.
- A very fast craft that weaves is widened for the way by which every tracker trails it.

**Cost.** Area, wherever one or two feeds see dark vessels and too few vessels are well seen to rule hulls out. It falls on boats too, since one radar cannot tell them from ships.
`patchy+dark` has 4.9 times the oracle's area, where it had 1.55, and 1.05 before the first fix. The smallest random coasts have about 5 times, where they had 1.7.
`patchy` and `small`, where ships broadcast their lengths, gain under 0.01. A lone still report with a sigma of 10 m is shown at 59 m, so the sectors' transcripts changed.

**Still open.** 9 of 414 fresh honest coasts miss, most by about a point of the share inside; [the random coasts](../random-coasts.md) lists them.
Several are ships that two or three radars see from one side. A wider allowance there would break the limits on area for coasts of points, which give the same reports at first.
`TestAShipThatFewRadarsSeeFromOneSideIsInsideItsEllipse` shows that.

**Tried, and dropped.** Taking a lack of split echoes for a lack of long ships: vessels that follow each other in a lane look the same, and it saved nothing on `patchy+dark`.
A narrower allowance across the hull made three more coasts miss.

**Tests.** `TestALoneEchoMayBeEitherEndOfALongShip`, `TestLongShipsAreInsideTheirEllipsesWhereNoneBroadcasts`, `TestLongShipsThatOneRadarSeesAreInsideTheirEllipses`
and `TestSmallHonestCoastsOfHullsAreConsistent`.

**Found on the way.** With the changed pictures, `TestANoteStaysOnAVesselThatKeepsItsID` lost one note. Its dark vessel had borne a neighbour's MMSI for its first seconds,
and the note was tied to that MMSI, though the neighbour had long had it back. A new note no longer takes an MMSI that its track has lost to another.

**Attacked.** With scripted radars that agree on one point of a ship, for a minute.
- A lone radar's ellipse reaches a centre 150 m off if it claims 15 m, and 80 m off if it claims 8. At 4 m or less it misses one 80 m off, since a sharp echo is taken for a short hull. `TestASharpLoneEchoMayBeOneEndOfALongShip` shows that, and is marked as expected to fail.
- Two radars that claim 15 m reach 80 m, and three only 40. At 4 m neither reaches 40.
- On seeds 1 and 2 of `patchy+dark` the area is 8.5 to 9.9 times the oracle's, which is more than is given above. No vessel there has three feeds, and 30 to 60 have two, which count as 10 to 15 well seen.
  So the allowance falls only to about half, and one vessel that looks long for a while brings it all back. A real coast with one long ship in view needs just that, so we left it.
