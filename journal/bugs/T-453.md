# T-453, T-454 A radar's AIS targets decided whether it had hung

**Found by** an independent test of the fix of K-18, which caused both.

**How it showed.** A hung radar stayed `ok` while one AIS target moved (T-453). A sound one was called hung, and its dark boat hidden, while three stood still between their messages (T-454).

**Cause.** They were counted as echoes.

**Fix.** They are left out of that judgement.

**Test.** `TestARadarsAISSaysNothingOfWhetherItHasHung`.

**Cost.** None.
