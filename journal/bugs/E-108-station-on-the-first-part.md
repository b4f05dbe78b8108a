# E-108 A long message was lost if only its first part named the station

**Found by** an independent test of the inputs.

**How it showed.** A two-part WE ARE SINKING raised no alert.

**Cause.** The parts got different keys.

**Fix.** A part without a station continues the only open message that fits.

**Test.** `TestNoCallIsLostToItsFramingOrItsWords`.

**Cost.** None.
