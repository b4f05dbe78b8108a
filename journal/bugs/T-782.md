# T-782 A track that slows or turns as it coasts is never dropped

**Found by** an independent test of the tracker, through `fuse`. 18c5b366 and f74c4fe4 have it too. It breaks PA8 and PF12.

**How it shows.** Two radars predict a sunk boat's track with no `seen_ms`, slowing by 0.5% a second or turning by 0.3 degrees. It stays shown on 10 seeds of 10.
With a scan each second it raises no `lost`. A straight track is dropped after 30 s.

**Cause.** Once the velocity changes, `isReckonedTo` asks for 5% of growth in each report. A prediction grows by less in a second, and by ever less as it ages.

**An attempt that is not in the code.** A dark report is steered if its ellipse grows as a prediction's does, faster than its variance of speed, and it lies where its velocities take it.
An unbroken run of such reports counts as coasting once it is 30 s long. Any other report makes up for all of it. It needs one more flag in a checkpoint. The project's tests passed with it.
An independent test then found it worse where two radars round velocities to 0.1 m/s: 32 scenes of 80 raised `lost`, for 44. In one scene it hid a live craft for 14 s. So it was left out.

Through `fuse`, the boat then went 55 s after it sank or sooner, and raised `lost` on 10 seeds of 10, at most 26 s later than a straight track does.

We judged it on random radars and cameras, each with one craft that sinks. They slow and turn their predictions, miss echoes, look every 1 to 15 s, round their reports, and have Kalman filters or fixed gains.
The rule was chosen on 3,000, and then run on 2,000 others:

| | without | with |
| --- | --- | --- |
| live craft-seconds that are missing, at any site | 20,718 | 20,712 |
| sites that miss more than before | | 0 |
| steering sites that still show a sunk craft after 90 s, of 874 with exact numbers | 626 | 48 |
| the same, of 880 that round | 541 | 380 |

In 300 random loops, 27 live vessel-seconds are missing both ways. We did not trace the masts' missing seconds. [T-850](T-850.md) is one cause.

**Its cost.** One of the first 3,000 misses a live craft for 4 s more. It had no echo for 75 s.
23 of the 2,000, all of which round, show a sunk craft later than before, by up to 176 s: a run takes over a long gap and then breaks. So do 3 of the loops, by up to 14 vessel-seconds.

**What failed,** on the first 3,000:

| rule | its fault |
| --- | --- |
| a run counts at once, as a straight line does | 33 sites miss a live craft for longer |
| it counts after 30 s, and plainly reckoned reports continue it | 3 do, for up to 177 s. One's ellipses grew with the range, and a sharp echo with a small correction passes for reckoned |
| a run takes over any gap | 317 show a sunk craft later, since a rounded velocity breaks the run |
| a run never takes over a gap | the reported boat stays for 2 minutes or more |

A site that rounds to 70 m, and adds that to its covariance, has its slowing track shown for nearly two minutes. The cause is probably the same, since the added variance does not grow. We saw that only in a test, at b695ca21 too.

**Fixed by [two clocks](../two-clocks.md).** Such a track may stay shown, but its `seen_ms` stops, so `lost` comes after 40 s. `TestAVesselThatMayBeAfloatIsShownAndOneThatMayHaveSunkIsLost` holds that.
