# E-20 ASTERIX's greatest length was passed on as exact

**How it showed.** ASTERIX can state no length over 127 m, and means by that "this or more". A longer ship that only such a tracker described was shown as 127 m long.

**Cause.** A report has no field for a lower bound. To drop that length was worse, since the alerts then take the ship for a boat of 12 m.

**Fix.** The value keeps its meaning, as the greatest values of AIS do: a `length_m` of 127 with no extent from the antenna is a lower bound (`Particulars.MayBeLonger`), and the interface's description says so.
The console says "127 m or more", and the alerts and the fusion take such a ship to be six or seven times as long as its beam, if that is more.
A new field would have changed the log, history's tables and both forms of a scan, and old nodes would have dropped it.

**Cost.** A ship of exactly 127 m that states no extent is said to be "127 m or more". The map still draws the outline at 127 m.

**Tests.** `TestTheGreatestLengthIsNotTakenForExact` asked for a value that differs from a plain 127, which `TestAgeHeadingAndSizeComeBack` forbids. It now asks that the value be known for a lower bound, and that 126 is not.
`TestAShipThatMayBeLongerIsAsLongAsItsBeamSuggests` and the console's test of its words cover those who read it.

**Attacked.** The fusion still took 127 m for exact. It lets a hull outgrow its stated length only where several feeds see it, so one tracker's ship of 300 m got the allowance for echoes of a hull of 127 m.
It now goes by the beam too (`TestAHullThatMayBeLongerIsAsLongAsItsBeamSuggests`). With no beam stated, 127 m stands, and the feeds of AIS pass that on as it is.
