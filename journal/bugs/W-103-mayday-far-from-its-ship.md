# W-103 A MAYDAY is marked 32 km from its tracked ship

**Found by** an independent test of the alerts.

**How it showed.** A site of one sector heard a ship that another showed. The alert had no track and no position.

**Cause.** Scans' calls were never mailed.

**Fix.** They are mailed to each sector in the site's range. That sector raises one only if it shows the caller, or hears it too.

**Test.** `TestACallNamesAndFlagsItsShipInAnySectorAndKeepsItsOwnPosition`.

**Cost.** A letter may now hold calls.
