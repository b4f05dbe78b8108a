# T-40 A hung tracker could still mislead

**How it showed.** On coasts of `random`, each with a tracker that had hung and had been caught.

| seeds | what was shown | cause | fix |
| --- | --- | --- | --- |
| 32076, 32282 | its old tracks again, a kilometre out with a sigma of 14 m | After a break in its link, a repeated report lay where a neighbour's track was heading, and continued that. One such move cleared the site. | A report in just the place of its label's last one continues that strand (`followLabels`). |
| 33938, 34208 | a relay's copies of slow boats, 200 m out with a sigma of 11 m; an ANEES of 2.9 | A broadcast of 0.5 to 1.5 m/s was neither at rest nor stuck, so its copy was never widened. | It is widened by the way that it should have gone (`markIfCopyOf`). |
| 37624 | every broadcast 3 s out, for good; 95.6% inside | In the seconds before it was caught, the radar fell behind as if by a clock. Its only peer was corrected for that, and no witness was left to undo it. | A track that is under way, and just where it was for longer than its site takes between looks, is no witness (`Stuck`). |

**Cost.** None was seen on honest coasts. A site that repeats its positions between looks is no witness during its first pause.

**Attacked** with a radar that hangs wholly, in part, by spells or under new labels, beside up to two radars and a receiver. None of 80 such coasts was overconfident.
But while only whole sites were barred, a radar with one moving track had an honest receiver widened to hundreds of metres. Barring a track only after 6 s was worse: the receiver was shifted first, and 78% were inside.

**Attacked** with honest radars and receivers that repeat each position for 2 to 10 s, beside a faulty radar. While every stuck track was barred, they could be accused and could not answer: errors were up to five times as large, and sigmas up to 500 m.
Each site's longest such pause is now learnt (`noteLook`). See `TestAReceiverThatRepeatsItsFixesIsStillAWitness`.

**Tests.** `TestAHungTrackerStaysHungAcrossABreakInItsLink`, `TestStuckTracksAreNoWitnessesAgainstAnotherSite`, and seeds 33938 and 37624 in `TestAFaultThatFewOrNoVesselsWitnessIsCovered`.
