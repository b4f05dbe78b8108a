# K-57 One MMSI in two sectors was not flagged

**Found by** a review of the guides' limits against promise C31.

**Cause.** A tracker flags an MMSI that it has twice, and has nothing from over 2 km beyond its waters.

**Fix.** Every fifth notice lists the sender's MMSIs beyond the reader's reach. The reader flags its own tracks with those, and its watch raises `spoof`.
The flag is put on what is shown, and never enters the tracker's memory. Otherwise a far sector's missed notice would change finals for good, and any outage would give the whole coast `missed_ms`.

**Cost.** About 4 bytes for each ship and pair of sectors every 5 s, and the list in snapshots. The flag comes and goes up to 23 s later than on one sector, and each sector raises its own alert.

**Test.** `TestOneMMSIInTwoSectorsIsFlaggedInBoth`.
