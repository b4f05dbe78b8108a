# E-311 After one missed message, a late copy threw a boat back to its berth

**Found by** an independent test of the fix of E-261, which caused it.

**How it showed.** A class B track lay 864 m off for 20 s. It is now within 7 m.

**Cause.** A repeat at rest was a copy only for 35 s after a fix under way. That says nothing of which is false: the repeat, or the fixes since. A message was also forgotten ten minutes after it was first heard, however lately it had been repeated.

**Fix.** Two things do tell. A copy comes at the wrong second, unless it is whole minutes late. And bad fixes leap, while a vessel leaves at a speed that it states. A message is remembered from when it was last heard.

**What failed.** Letting any later fix explain the departure. Given time, a small false speed explains any leap: 23 of 200 seeds.

**Test.** `TestARelaysCopiesMoveNeitherAShipNorItsCall` (241 of 300 seeds failed, with E-313) and `TestAMooredShipsNextTrueFixUndoesItsBadOnes` (82 of 200).

**Cost.** Bad fixes that look like a departure stand against exact repeats for as long as they are held: 60 s for class A under way, where it was 35, and up to three minutes otherwise. A copy that is whole minutes late still counts in a ship's first 50 m, and once the ship is no longer heard.
