# T-283 A dark boat near a moored one was taken for its echo

**Found by** an independent test of the fusion's fixes.

**How it showed.** A still boat appeared 130 m from a moored one that radars miss. The two were one track for all of the next 250 s.

**Cause.** A fix that comes every three minutes grows vague meanwhile, until it fits the neighbour.

**Fix.** A transponder at rest sends again on getting under way. So its old fix joins only an echo that a new one would fit, give or take a swing (`restsClearOf`).

**Cost.** A ship that drags its anchor can be shown twice ([T-346](T-346.md)).

**Test.** `TestADarkBoatThatAppearsClearOfAMooredOneIsNotTakenForItsEcho`.
