# K-12 Finals drop a vessel for a while (partly fixed)

**Found by** the checker, in the simulated cluster and on coasts with no fault.

**After a quarantine (mended).** A craft that one radar sees came back only 12 s after that was released. The site's tracks were all new, and waited as clutter does.
A sure track that has the label of a vessel which was cut off, and lies on its course, is now shown at once (`showReturned`).
`TestACraftThatOneRadarSeesIsBackAsSoonAsThatIsReleased` and `TestNoFinalDropsAVesselUnderDrawnFaults` hold that.

**Beside a neighbour (mended).** Within one step, association moved a moored boat's only echo into its neighbour's group, and split it off again.
The new group inherited its id only after `keepShown` had passed it over, in every second. `pastOf` now looks to the group that it was.
On 120 s of `small+real` 21 to 23, revision 0 and the finals together lose 11 vessel-seconds, for 23. `TestAMooredBoatDoesNotVanishBesideANeighbour` holds that.

**What is left.** We traced every case in the finals of a dozen runs. The long ones were a ship taken for a reflection (19 s), a moored boat taken for its neighbour's second track (26 s),
and one whose echo left a neighbour's group and waited as clutter (24 s). The short ones had mostly lost their echoes. On seed 21 the vessel had been listed only as a part, lies straight behind a ship from its one radar, and is taken for a reflection.
[To keep reflections](../existence.md#a-shown-track-stays) was measured before, and adds far more false tracks than it saves true ones.

| tried, on those three seeds | result |
| --- | --- |
| give such a group its old number in association | as many saved, but `foreign-vague` misses 1,653 vessel-seconds for 1,513, and `small+real` has 7% more doubles |
| keep a reflection that its site is sure of | 1 more second saved, for 445 false ones. Another run saved two fifths, and false tracks rose from 2.7 to 3.0% |
| keep it only at rest | saves the 19 s, but a true reflection gives the same reports, and its test fails. `attack-all` has 8% more false tracks |
| list a plain second track as a part, if its site is sure | 63 s to 50 in `foreign-few`; six times the parts in `foreign-vague`, and a quarter more error |

**The long ones (mended).** A sure track that lies 80 m clear of every hull is now [always shown](../never-hidden.md). Its existence may stay under 0.5 for its first minute, and it then raises no `collision`.
What remains lies closer than that, or has lost its echoes, and is an error rate.

**A boat that one radar still holds (mended).** Found by a scene in which three radars of four lose each of twelve boats beside a yacht: 11 or 12 had no track for up to 43 s.
The cause had been read as the rule on second tracks. It was association: the three radars now saw one vessel, outvoted the fourth, and the groups merged. Under way, the lone echo also moved over as its site's second.
Two vessels that three feeds had seen apart now stay two while some site has a track in each (`holdsApart`). That is the last of the forms below, and it does not reach a crowd under way, or a coast whose hulls are proven.

The first form held any two vessels that had been firm, and also showed a firm one that was taken for a second track.

| tried, on the scoreboard's row 3 | the new test's 8 scenes | missed on the faulty coasts | doubled there |
| --- | --- | --- | --- |
| only showing a firm second track | script still fails | not run | not run |
| only the vote | 3 fail | not run | not run |
| the first form: the vote, its prior, and the move | pass | 29% fewer | 6% more |
| the same, only for vessels that two or three feeds had seen | not run | within 3% | 4% more |
| the same, only while the site's two tracks lie 3 sigmas apart, and not in a crowd | 3 fail | within 8% | within 10% |

| fresh seeds from 7101, finals, before and after | missed, % | vanished, % | taken for a part, % | doubled, % | changes of id |
| --- | --- | --- | --- | --- | --- |
| `small+hulls+dark`, 8 | 1.59; 1.46 | 0.016; 0.023 | 1.02; 1.09 | 2.65; 2.85 | 5.0; 4.7 |
| `small+real`, 8 | 0.62; 0.57 | 0.007; 0.009 | 0.86; 0.79 | 1.06; 1.15 | 3.5; 3.2 |
| `fleet`, 3 | 1.48; 1.45 | 0.063; 0.050 | 0.026; 0.021 | 1.63; 1.86 | 36; 34 |

So the first form misses 2 to 9% fewer vessels on fresh seeds, and is [kept as a patch](../attempts/K-12-firm-vessels.patch). But it put 11 of the scoreboard's figures of safety past their limits, most of them counts of a few seconds, and failed seven tests:

| form | what failed |
| --- | --- |
| the first | a swinging loop's ring missed 2.8%; two tests of fleets; changes of id on `bay`; unflagged misses among hulls; a note went to another track; 8 needless alerts on `bay+real`, for 4 |
| not in a loop or a crowd; attested by two feeds; no second tracks shown | unflagged misses among hulls |
| and only while one of the two has a voice or two | 6 or 7 needless alerts on `bay+real`: honest ships raised `spoof` |
| and only if both tracks are sure, or neither vessel has an MMSI | the same |
| only where no hull is suspected, or for craft under 60 m | four of the new test's scenes |
| **attested by three feeds, one of the two nearly lost, and hulls not proven** | no test, but [three small counts of the scoreboard](../fixes-after-0.9.0.md#the-scoreboard) |

**Vessels still vanish from finals about as often as before,** among hulls and by the other ways above, so the bug stays open.

**A test changed.** Under the first form no pair of 1,500 close passes exchanged its ids, so `TestABoatThatLeavesAClosePassWithAnotherIDIsFlaggedAndNamesItsOwn` had nothing to judge. It keeps its seeds, and has two more on which no radar tells the boats apart. Drawing those found [T-2201](T-2201-an-id-changes-boats-unflagged.md).

**Tests.** `TestABoatThatWasShownStaysWhileOneRadarHoldsIt`. Row 3 of [the scoreboard](../scoreboard.md) holds the rate.

**What is open** fails `TestNoVesselVanishesFromTheFinalsOfAnHonestCoast`, which is marked.
