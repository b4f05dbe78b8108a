# T-240 A late copy that differs a little is a second witness (open)

**Found by** an independent test of the fusion's fixes.

**How it showed.** As [T-101](T-101-slow-copy-is-a-witness.md), but the relay rounded velocities to 0.01 m/s, or repeated the seconds that the radar did not send.

**Cause.** Velocities had to match to 2 mm/s.

**Fix.** A match within 4% of the stated sigma, up to 0.03 m/s, counts half as much.

**A copy of states that never reach us** matches nothing. But a filter that has just had an echo has a correlation of position and velocity of at most 0.71, and a track that has been carried on has more.
One with over 0.75 when its velocity changes is now no witness beside a plainly sharper track, and checks no alignment. A relay that rewrites its covariances would hide that.

**Cost.** Young tracks have such a correlation too. `echo` has 1.9% `unchecked`, for 1.4.

**Test.** `TestALateCopyThatIsRoundedIsNoWitness` and `TestALateCopyOfTracksThatWereNeverSentIsNoWitness`.

**A copy that keeps its covariance.** A review found that a relay need only pass on the radar's covariance as it is. The bound then failed in up to 640 of 640 boat-seconds.
A filter's velocity is a random walk, so an unsent state lies near the mean of the sent ones around it. Each track's recent velocities are now held against its peers', at delays of up to 12 s (`shadow.go`). No covariance is read.
If a third of a site's tracks follow one other site's so, its new tracks are no witnesses either.

That costs about 40 bytes for each local track, and one search for each vessel every 3 s. The median bound of `foreign-trackers` went from 55 to 56 m.
`TestACopyOfUnsentStatesIsNoWitnessWhateverItsDelayAndCovariance` and `TestTwoRadarsThatErrApartStayTwoWitnesses` hold it both ways. Each passed on 40 seeds.

**A new copy.** It takes ten looks and the delay to tell, and two sites were set apart after fewer. So such a relay was a witness for its first half minute, and confirmed its original's alignment too.
Two tracks without an MMSI are now one witness until both have lasted that long (`hasWandered`), unless both sites are `independent`. Only `witnesses`, `bound_m` and `unchecked` change.

| on 120 fresh scenes, the bound fails in | before | after |
| --- | --- | --- |
| 60 whose relay begins with the picture | 32 | 4 |
| 60 whose relay begins at 70 s | 49 | 4 |

The test is `TestACopyOfUnsentStatesIsNoWitnessFromItsFirstSeconds`, beside `TestANewRelayOfUnsentTracksIsNoWitness`.
Doubting only a site whose tracks are all new would miss a relay that has vessels of its own. Doubting only tracks with a filter's covariance missed their first reports, which have none.

**Its cost.** In `score sweep --quick --honest 25 --faulty 25 --from 555001`, whose runs are short, 39% of the honest coasts' tracks are `unchecked`, for 32, and 76% of the faulty ones', for 73. No ellipse, miss or double changed.
Dark vessels that only radars check have the wider bound for about 40 s after each start from an empty memory, as in an upgrade.

**Those 8 scenes** had two copied boats, mostly with a report every 5 s. A look asked for a plain likeness, and anything less counted against one. At 5 s, 23% of a true copy's looks are not plain, and they come in runs, since each shares most of its velocities with the last.
Now a faint likeness keeps a doubt that stands, of a shadow or of a new track. It raises none. A look that is plainly unlike clears twice as fast.

| reports apart | of 100 scenes, the bound failed in | now |
| --- | --- | --- |
| 2 s | 6 | 3 |
| 3 s | 6 | 1 |
| 5 s | 9 | 0 |

The limits were chosen on those scenes. Through `fuse`, on 40 others at 5 s, it fails in none, for 3. Two honest radars lose a witness for over 2% of the time in 6 scenes of 100, for 7.
`TestACopyOfAFewSeldomSentTracksStaysNoWitness` and `TestAFaintLikenessKeepsACopyInDoubt` hold it.

**What failed.** To keep only a shadow's doubt left 13 of the 300. Without the faster clearing, honest radars lost a witness in 11 scenes, and `TestTwoRadarsThatErrApartStayTwoWitnesses` failed. So it did with a fainter limit, which left 2 of the 300.

**What is left.** Those 4 scenes, all of two copied boats. `TestACopyOfTwoTracksThatSeemUnlikeAtOnceIsSoonDoubtedAgain` holds one. Row 2 of [the scoreboard](../scoreboard.md) holds the rate.

**What is open** fails `TestACopyOfTwoTracksStaysNoWitnessThoughBothSeemUnlikeAtOnce`, which is marked.
