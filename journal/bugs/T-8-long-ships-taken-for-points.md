# T-8 Long ships were taken for points, or for short ships

**How it showed.** With honest sites, `few+hulls+dark` read an ANEES of up to 3.8, with 83% inside. After a first fix, 43 of 189 small honest
[random coasts](../random-coasts.md) still missed promise 5, at worst with 7.6 and 69%.

**Cause.** The allowance for hulls first waited for proof, which only broadcasting ships could give. Then it was that of a usual ship, of 70 m.
That is right on average over many coasts, but a ship of 300 m is outside such an ellipse for as long as it is seen, and may be a tenth of a coast's traffic.
The allowances for a misdescribed ship had the same flaw.

**Fix.** Hulls are assumed until the reports show none (`solidity.go`). One set of odds weighs [the signs](../hulls.md), and only echoes that can be compared speak against hulls.
What broadcasts have proven is remembered for minutes. Meanwhile:
- A length that nothing tells is taken to be up to 400 m (`unmeasured.go`). That is added after fusion, so it moves no track and blinds no check. It falls with each further feed.
  Once there are signs of hulls it is a quarter longer, and some of it stays however many radars see the vessel.
- Two groups that could be one ship are widened towards each other, whatever the sites' vote, and both are shown. A track is hidden as a piece only on the evidence of broadcasts.
- A broadcast that no radar can check is widened to reach the centre even if it has bow for stern. So is a ship that states no size, or an antenna exactly amidships.
- Where there are signs of hulls, or none could show, the variance of position is raised by 35%, since errors there have long tails.
- A very fast craft that weaves is widened for the way by which every tracker trails it.

**Cost.** Area, wherever one or two feeds see dark vessels and hulls are not ruled out. A lone report with a sigma of 10 m is shown at 44 m, and a lone radar's dark coast has 10 to 19 times the oracle's area.
Two radars need about a minute and 35 shared vessels to rule hulls out. Small coasts of hulls have about a fifth more area than at aabb038. The new work takes under 0.5% of a step on `coast`.

**Later fixes.** They are added after fusion, so they move no track.
- A ship that has bow for stern lay on a follower's echoes, which seemed to bear it out (seed 31109, ANEES 2.4), or on echoes too vague to tell (3777), or on none (10703).
  Its ellipse now reaches the other side of its antenna, unless its echoes rule that place out and no dark vessel is there (`turnedAbout`). At rest it reaches abeam too, since the compass may be out.
- Echoes of two points of a hull, or of two boats, were fused into one sharp place between them (18, 13099, 21404). While hulls are assumed, the scatter of their pulls is added if it is more than usual (`tugOfWar`).
- A relay's nameless copy of a fix was shown sharply at the antenna, 140 m from the centre (17075, ANEES 1.4). A dark track on a broadcasting ship's hull now reaches its centre (`wayToShip`).
- Busy coasts ruled hulls out wrongly: see [T-42](T-42-crowd-rules-hulls-out.md).

**Quiet coasts.** Of 3,860 small honest coasts, 18 still missed, and so did 2486, 3954, 10294, 12357, 31215, 50198, 50227, 50277, 60286 and 60323.
**Found by** the developer of the tracker, in sweeps of [random coasts](../random-coasts.md). The vessels that were outside had little in common: a ship's end, a weaving craft, an honest fix.
But nearly all were only just outside, and on a coast that showed under twenty vessels. Errors last, so there one vessel's bad half minute is over 1.5% of the run.
- The fewer the vessels, the more margin a track gets, as far as it rests on one feed (`luck.go`). Clutter is not counted. Lost tracks' allowances get a margin too.
- A quiet coast allows for hulls on well seen vessels without waiting for signs, which so few may never give (69725).
- A new lone track's velocity is widened by 3 m/s (50198, 50227), and so is a lost one's, by its allowance (60286, 65810).
- A fast craft is widened for a hard turn while its reports are on their way, by its fastest source's speed (60323).
- A misdescribed ship reaches the centre that its course gives (8349), and further abeam (63823). Its far end reaches it (63901). Its doubt fades when its fix leaves, since a revision may still draw that (5300).

That costs area on quiet coasts: see [the costs](../cost-of-fixes.md#accuracy). `TestEveryHonestCoastOfHullsIsConsistent` now passes unmarked.
New are `TestOneVesselsBadLuckLeavesAQuietCoastConsistent` and `TestAFixGetsAMarginOnlyAmongFewVessels`.

**Closed by [the extent](../bound.md).** No report tells a sharp lone echo from the bridge of a ship, or a fix with no size from an antenna at a stern. Both now get the extent of a ship of 200 m, and their ellipses stay as sharp as they claim.
`TestASharpLoneEchoMayBeOneEndOfALongShip` checks both halves. No report shows bad luck either, so the margin for quiet coasts, `tugOfWar` and their tests by seed are gone.
`TestTheUnluckiestQuietCoastsAreConsistentTogetherAndEachIsBounded` pools those coasts, with the three that were marked.

**Tried, and dropped.** Taking a lack of split echoes for a lack of long ships: vessels that follow each other in a lane look the same, and it saved nothing on `patchy+dark`.
Ruling hulls out after 15 s with two feeds halved the area on points, but three busy coasts of hulls then missed: their signs take longer to show.
A narrower allowance across the hull made three more coasts miss.

**Tests.** `TestALoneEchoMayBeEitherEndOfALongShip`, `TestLongShipsAreInsideTheirEllipsesWhereNoneBroadcasts`, `TestLongShipsThatOneRadarSeesAreInsideTheirEllipses`,
`TestSmallHonestCoastsOfHullsAreConsistent`, `TestANeighboursEchoesDoNotBearOutAShipThatHasBowForStern` and `TestAShipAtAnchorThatNoRadarSeesMayLieAnyWayRoundItsAntenna`.

**Found on the way.** With the changed pictures, `TestANoteStaysOnAVesselThatKeepsItsID` lost one note. Its dark vessel had borne a neighbour's MMSI for its first seconds,
and the note was tied to that MMSI, though the neighbour had long had it back. A new note no longer takes an MMSI that its track has lost to another.

**Attacked.** With scripted radars that agree on one point of a ship, for a minute.
- A lone radar's ellipse reaches a centre 150 m off if it claims 15 m, and 80 m off if it claims 8. At 4 m or less it misses one 80 m off, since a sharp echo is taken for a short hull. `TestASharpLoneEchoMayBeOneEndOfALongShip` shows that.
  `TestPlainTracksStayInThePictureAndAreNotWidened` allows a lone claim of 3.9 m a sigma of 25 m, and that ship needs 26.4 m at 4 m.
- Two radars that claim 15 m reach 80 m, and three only 40. At 4 m neither reaches 40.

**Attacked again,** with faulty sites and with relays.
- On seed 32198 of `random` a wrong clock kept two radars' tracks apart. Once they were joined, 65 old vessels counted as well seen at once, and hulls were ruled out for 12 s.
  Giving two feeds a minute covers that. Counting from when they were joined did too, but gave three vague textbook sites four times the area, and was dropped.
- Nor does a vessel count while one of its sites is moved to meet another with nothing to say which is wrong. That took seed 32260 from an ANEES of 1.1 to 0.7; its one gross error is older.
- A relay of both of two radars left each vessel with under two feeds, so hulls were never ruled out, and points had 8 to 24 times the oracle's area. Two unrelated echoes now show a hull whatever else lists it, which gave 1.7 to 3.2.
  See `TestARelayOfBothRadarsDoesNotHideThatTheirVesselsArePoints`.
  That change made seed 11610 miss, where a loop blends three radars' echoes: 416 vessels counted as well seen, for 158 without it. [T-42](T-42-crowd-rules-hulls-out.md) mends it.

**Second reader.** The six seeds that lost their mark, and those of T-27 and T-43, are held to the same limits, and now to the state's ANEES too. In the transcripts no id, flag or source changed. Sigmas grew, but for one track whose weights changed, and whose sigma fell from 23.2 to 22.7 m.
