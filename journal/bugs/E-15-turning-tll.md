# E-15 A turning TLL target was given a velocity that was too sure

**How it showed.** Of 60 velocities of a boat that turned at 20 knots, 14 were outside their 99% ellipse.

**Cause.** The velocity is the mean of the last 20 to 40 s, and the allowance for a manoeuvre was 1 m/s at any speed.

**Fix.** The allowance grows with the speed and with the length of that time, as for a turn of 1.25° a second. The speed is the greater
of the mean's and the last leg's, since a boat that circles makes little way.

**Cost.** A fast TLL target's velocity weighs less, on a straight course too.

**Test.** `TestTheVelocityThatIsGivenToATurningTLLTargetIsHonest`.
