# E-980 A stopped boat vanishes while a patrol draws away from it (fixed)

**Found by** [an independent trial](../second-newcomer.md) of moving sensors, on real programs.

**How it shows.** A patrol's radar gives a dark boat each second, with a speed of exactly 0.0 and a smooth position. The patrol sails away at 20 knots. Every report is accepted, but the boat is shown for only 21 s of 180.
It stays if the radar sends every 2 or 3 s, or if its speed has noise. With 6 m of noise in its position it is shown for 177 s.

**Cause.** The same velocity with a wider ellipse is the sign of a track that its radar only carries on. `onlyRecedes` excuses the growth that a longer range explains, but goes by the target's speed alone. Here the site moves.

**Fix.** In `onlyRecedes`, a moving site's `perS` is `mostPerS`. The boat is then shown for all 180 s, and the logged reports of the trial keep their track throughout. Fixed sites are not affected.
Its cost is that a patrol's truly lost track, if its ellipse grows by under 2% a second, is noticed later.

**Test.** `TestAStoppedBoatStaysShownWhileAPatrolDrawsAway`.
