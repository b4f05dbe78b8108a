# Making the simulated sites honest

**Outcome.** Each simulated site runs a real tracker, with the least noise at which turning vessels read an ANEES of about 1. They are a little timid, which flatters us.

*The figures here are of [the first version](README.md#the-first-version). The decision still stands.*

**Problem.** Intersection is only as honest as its inputs. If the simulator's "honest" sites were
overconfident, the service would fail for no fault of its own; if they were timid, it would pass for
nothing. The easy way out, adding Gaussian noise to the truth, is exactly calibrated but has no lag in
turns, no error that lasts and no confusion of neighbours, which are what fusion has to survive. So
each site runs a real tracker, and we had to calibrate it. No figure of the service's was consulted.

**Measured** on `strait`, seed 1, 60 s: ANEES in position / in 4-D, against the vessel that fed each track.

| tracker | radar | radar, turning | radar, moored | camera, turning | radar RMSE |
| --- | --- | --- | --- | --- | --- |
| **kept**: cross-course noise of 0.045 m²/s³ for each m/s, adaptation, doubt | 0.81 / 0.63 | 0.96 / 0.89 | 0.82 / 0.63 | 0.98 / 1.01 | 13.4 m |
| no widening for rival detections ("doubt") | 0.91 / 0.72 | 1.03 / 0.95 | 0.98 / 0.77 | 1.08 / 1.08 | 13.4 m |
| no adaptation to manoeuvres | 0.83 / 0.67 | 1.05 / 1.04 | 0.82 / 0.66 | 1.10 / 1.22 | 13.5 m |
| less noise, 0.032 (commit 3266d28) | 0.82 / 0.66 | 1.00 / 0.98 | 0.82 / 0.63 | 1.02 / 1.09 | 13.3 m |
| much more, 0.15 | 0.78 / 0.55 | 0.83 / 0.63 | 0.79 / 0.56 | 0.85 / 0.71 | 14.5 m |

We kept the least noise tried at which turning vessels read about 1 or less. The aim was 0.7 to 1.0
everywhere. Position meets it for radars and cameras. **4-D does not**: it reads 0.6 to 0.7, because noise
that covers turns overstates the velocity's error on a straight course. Broadcasts (0.69 / 0.54) and
intersecting relays (0.58 / 0.45) are more timid still. A tracker with several motion models might close
the gap; we did not build one. Real sites may sit closer to 1 than ours, so the service's margin on
these scenarios is somewhat flattered.

**Wrong guesses.**
- "Turning" began as a degree's change of course in one second. The weather alone did that: 45% of
  reports counted as turning, and the stratum read the same as the rest (0.80 against 0.79, with an earlier tuning). Smoothed over
  a few seconds it is 12% of reports, and shows the lag that it is there to show.
- Receivers allowed a moored vessel 2.5 m of swing in a minute, which suited our own moorings. The
  Solent's real fixes wander more: ANEES 1.02, with 97.3% in the 99% ellipse, and the test failed.
  With 4 m it reads 0.75 and 98.4%.

**Rounding.** Rounding a thin ellipse to the nearest four digits can narrow it, so variances go up and
covariances towards zero. That moves the cameras' ANEES from 0.84 to 0.82, and the radars' not at all.

**Speed.** One simulated second on one core, without truth, on a busy machine: strait 33 ms, coast
120 ms, ten coasts 1.2 s (`BenchmarkSecond`, five seconds each). That is about a microsecond a report,
so nothing was tuned. A share of the sites needs only its own relay loops, because each sensor, site,
link and vessel has its own random stream, and a feed's copies recompute the same detections.
