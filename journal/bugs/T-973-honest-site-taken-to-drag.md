# T-973 Among hulls an honest radar or camera can lose its weight for two minutes (open)

**How it shows.** On `bay+hulls` 1, `camera-003` has weight in 83 tracks, and half a minute later in 2. It was so on three of seeds 1 to 4. Tracks that only it holds are still shown.

**Cause.** Two or three of its 190 to 300 tracks lie over 300 m from the vessels that they were held on. From two, and one more for each 200 tracks, a site is taken to drag them (`noteDragged`).

**Why it stays.** A site that does drag two tracks gives the same count, and [that rule ended 44 gross errors](../false-broadcasts.md#a-dragged-track-that-reaches-another-vessel). The wrong guess only widens.

**Test.** `TestAnHonestCameraKeepsItsWeightAmongHulls`, which is marked as expected to fail.
