# E-791 A moving radar with estimated positions was believed

**Found by** an independent test of the fix of [E-713](E-713.md), which brought it.

**How it showed.** With RMC in mode E at 16 knots, a buoy was shown 557 m off, at a sigma of 77.

**Cause.** An estimate was taken for no fix, so its motion went unread.

**Fix.** That part is undone. Only a void status is no fix.

**Test.** `TestEveryWayToSayNoFixForgivesAFailingReceiver`, whose three cases of estimates now expect a refusal.
