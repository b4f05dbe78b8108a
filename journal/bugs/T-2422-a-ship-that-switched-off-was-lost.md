# T-2422 A ship that switched off in a radar's shadow raised `lost` for good (fixed)

**Found by** a scene in which eight ships switch off as three radars lose them for 20 s, played through `fuse`.

**How it showed.** Each had an open caution of `lost` beside its `ais_off`, though the radars had held it firmly for 200 s since. Release 0.9.0 raised none.

**Cause.** Only a broadcast could account for a ship that had been broadcasting.

**Fix.** So does a track that has its MMSI, was first held on its course after the break, and has been held for 40 s without another.

| run | sinkings found, before and after | cautions for vessels afloat |
| --- | --- | --- |
| `harbour-drill`, seeds 7 and 101 to 105 | 47; 47 of 48 | 6; 3 |
| `harbour+real+incidents`, seed 2 | 8; 8 of 8 | 4; 3 |
| `bay+real+incidents`, seed 704 | 7; 7 of 8 | 13; 11 |

**Test.** `TestAVesselThatNoFirmTrackAccountsForRaisesACaution`.

**The drill's tests** counted these cautions outside their limits on needless alerts, so most runs had no limit on them. The bay has 15 needless alerts with them, where its limit was 4.
Each run now holds them to their own count. The demo's limit and the harbour's allowance count them as needless again.
