# P-2001 A ship that went dark before a border lost its MMSI beyond it (fixed)

**Found by** an independent trial of scenes on one sector and on two, through `fuse` and a running node.

**How it showed.** Twelve ships switched off their transponders 2.0 to 2.5 km before a border. Beyond it none had its MMSI or its name, and no `ais_off` alert was open.

**Cause.** They came within the neighbour's reach after their last broadcast, and before they were `dark`. So the neighbour took their ids from claims with no MMSI, and `claimGiven` read a claim's MMSI only when the id changed.

**Fix.** A vessel that has no MMSI takes that of any claim that names it.

**Test.** `TestAShipThatGoesDarkBeforeABorderKeepsItsMMSIBeyondIt`.
