# W-27 A ship that had switched off lost its MMSI and its alert at a border

**How it showed.** A ship stopped broadcasting 2.5 km from a border, and crossed it. The other sector showed it without an MMSI, and raised no `ais_off`.

**Cause.** That sector had never had its broadcast, and a claim gave only the id.

**Fix.** The claim of a dark vessel has its MMSI and particulars, which the neighbour takes over with the id. It also says whether the watch takes the silence amiss, and if so the neighbour raises its own alert.

**Cost.** New fields in notices and handovers, which an older program ignores.

**Test.** `TestAShipThatHasSwitchedOffKeepsItsMMSIAndAnAlertAcrossABorder`.

**Attacked.** The ship crossed at 7 to 20 m/s, at a slant, and 9 km along the border with a sigma of 40 m. It kept its MMSI and an open alert each time.
