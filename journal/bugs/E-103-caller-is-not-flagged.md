# E-103 A vessel that calls by DSC or text is not flagged (also C-6)

**Found by** an independent test of the inputs, and an independent test of the console.

**How it showed.** Feeds showed an ordinary vessel, and a display setting could hide it.

**Cause.** The tracker sets the flag, and reads only reports.

**Fix.** The sector keeps each caller's MMSI for ten minutes, and flags its tracks as it cuts a picture. Asking the watch would have made pictures wait for it.

**Test.** `TestACallNamesAndFlagsItsShipInAnySectorAndKeepsItsOwnPosition`.

**Cost.** Pictures now depend on accepted calls too. Every track with the MMSI is flagged, a namesake's as well.
