# K-12 Finals drop a vessel for a while (partly open)

**Found by** the checker, in the simulated cluster and on coasts with no fault.

**After a quarantine (mended).** A craft that one radar sees came back only 12 s after that was released. The site's tracks were all new, and waited as clutter does.
A sure track that has the label of a vessel which was cut off, and lies on its course, is now shown at once (`showReturned`).
`TestACraftThatOneRadarSeesIsBackAsSoonAsThatIsReleased` and `TestNoFinalDropsAVesselUnderDrawnFaults` hold that.

**With no fault (open).** On seeds 21 to 23 of `small+real`, three vessels vanish for 14 s in all. We traced the longest: it had been listed only as a part, lies straight behind a ship from its one radar, and is taken for a reflection.
[To keep reflections](../existence.md#a-shown-track-stays) was measured before, and adds far more false tracks than it saves true ones.

**Test.** `TestNoVesselVanishesFromTheFinalsOfAnHonestCoast` is marked as expected to fail.
