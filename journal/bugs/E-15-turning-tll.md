# E-15 A turning TLL target was given a velocity that was too sure

**How it showed.** Of 60 velocities of a boat that turned at 20 knots, 14 were outside their 99% ellipse.

**Cause.** The velocity is the mean of the last 20 to 40 s, and the allowance for a manoeuvre was 1 m/s at any speed.

**Fix.** The allowance grows with the speed and with the length of that time, as for a turn of 1.25° a second. The speed is the greater
of the mean's and the last leg's, since a boat that circles makes little way.

**Cost.** A fast TLL target's velocity weighs less, on a straight course too.

**Test.** `TestTheVelocityThatIsGivenToATurningTLLTargetIsHonest`.

**Attacked.** At 20 and 40 knots, turns of 12° a second put a third of the velocities outside their ellipse, by up to 13 sigmas, and so did 6° at 40 knots for an eighth. The allowance is now also at least how far the last 6 to 12 s depart from the mean.
The test has those turns too. They, and a start from rest to 40 knots in 15 s, still leave up to one velocity in eighteen outside, by under 4 sigmas.

A second attack added noise to stops, zigzags, U-turns and circles, with fixes 1 to 10 s apart. At most 6% of velocities were outside their 99% ellipse,
except in a steady circle of 38 m radius, which is hardly larger than the radar's error. There it was up to 15%, and by up to 4.8 sigmas.

**Tight circles.** At 20 m/s in such a circle 13 of 60 were outside, by up to 10 sigmas, because the one leg of 6 to 12 s spanned the whole circle. Four legs are now tried, from 2.5 s up,
and a departure counts in full once it is four sigmas of the radar's error along it. With no noise, none is now outside in any of the tests' turns, and their limit went from one in ten to one in fifty.
See `TestTheVelocityThatIsGivenToATLLTargetInATightCircleIsHonest`. A circle that is smaller than the radar's stated error cannot be told from that error.
