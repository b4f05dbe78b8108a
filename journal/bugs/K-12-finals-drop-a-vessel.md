# K-12 Finals drop a vessel for a while (now an error rate)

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

**Test.** Row 3 of [the scoreboard](../scoreboard.md) holds the rate.
