# E-482 A full spool took two callers for one

**Found by** an independent test of the clients and connectors, by reading.

**How it showed.** Two callers had the same words, and one MMSI or none. The only call of the first was dropped as a repeat of the second's.

**Cause.** The spool compared calls without their positions.

**Fix.** A repeat must also lie in the same cell: of 0.005°, or a tenth of that without an MMSI. The watch takes such calls for one caller's.

**Test.** `TestCallersThatLieApartAreNoRepeatsOfEachOther`.

**Cost.** A moving caller keeps a scan for each cell. Those make no room in a spool that is full of calls, and after an outage they go before its newest.
