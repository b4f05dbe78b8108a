# E-109 Plain calls for help were dropped

**Found by** an independent test of the inputs.

**How it showed.** FIRE ON BOARD, TAKING ON WATER and a DSC with code 112 raised nothing.

**Cause.** The list of words was short, and codes were compared whole.

**Fix.** The list has DSC's natures and the usual phrases. A three-digit code is read by its last two.

**Test.** `TestNoCallIsLostToItsFramingOrItsWords`.

**Cost.** A warning that only mentions flooding or piracy now raises an alert. No list is complete (K-18).
