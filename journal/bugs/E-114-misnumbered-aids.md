# E-114 Real platforms were counted as unreal

**Found by** an independent test of the inputs.

**How it showed.** An aid whose MMSI does not begin with 99 had no track, and long names were cut.

**Cause.** It was left out lest it pass for a ship.

**Fix.** It is reported without an MMSI, apart from any ship of that number. The name's extension is read.

**Test.** `TestAPlatformWithAShipsMMSIIsReportedWithoutItAndWithItsWholeName`.

**Cost.** Alerts treat it as a vessel at rest.
