# A-14 A stranger could stop everybody from signing in

**How it showed.** One address sent 2,600 empty requests a second, and none of 30 people elsewhere could sign in.

**Cause.** One ration served all.

**Fix.** Each address has its own, as large as the old one, in a table of bounded size.

**Cost.** None.

**Test.** `TestAStrangerCannotStopPeopleSigningIn`, `TestAFloodUsesUpOnlyItsOwnRationAndLittleMemory`.

**Attacked.** 400 people signed in at once from one address, and used their tokens at another node, within 5 s on two cores (`TestAWholeWatchSignsInAtOnceFromOneAddress`).
So did 400 on one account, while 40 other addresses sent false proofs. A stranger at the watch's own address still shares its ration.
