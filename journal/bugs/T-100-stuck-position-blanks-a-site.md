# T-100 One stuck position blanked a whole site

**Found by** an independent test of the fusion.

**How it showed.** A ferry's position stuck among moored ships. After 31 s their receiver was called hung, and the picture was empty.

**Cause.** Only vessels under way counted as signs of life.

**Fix.** Any changed position, or a new call for help, is one. One or two stuck transponders are blamed alone, unless the receiver repeats its other fixes as well.

**What failed.** That exception was too wide: see [T-245](T-245-repeated-table.md).

**Test.** `TestOneStuckTransponderTakesNoOtherVesselWithIt`.
