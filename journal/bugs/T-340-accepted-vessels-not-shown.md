# T-340 A receiver within its limits lost accepted vessels

**Found by** a tester of the fix of [K-21](K-21-a-receiver-overloads-its-sector.md), which caused it. No release had it.

**How it showed.** In `coastpic fuse`, one receiver reported 40,000 moored vessels just before a period of the limit ended, and 40,000 others and a distress beacon just after.
All 80,001 were accepted. The finals held 75,000, without the beacon.

**Cause.** The limit admits 50,000 MMSIs in each fixed six minutes, and a moored vessel is remembered for longer than that. So a receiver can hold the vessels of three periods.
The tracker's bound had room for one and a half.

**Fix.** A receiver's bound is computed from what the limit admits, callers included, and from how long a track is remembered. It holds 153,000 at the defaults.
The same input now shows all 80,001, with the beacon.

**Cost.** A receiver whose vessels all change in each period can again hold more than four cores show in time. Its picture is then late, which is better than a hidden vessel.

**Other limits.** Two older caps stood: 300,000 tracks, and four times `vessels`. With `vessels` at 20, a receiver that heard 150 ships aground lost its 20 others.
Now the bound never forgets a receiver's newest track of an MMSI, since the limit has counted those. Other tracks get only the room that is left, so the bound at the defaults is as it was.
The cap of 300,000 is left for radars and cameras. A receiver with the highest `vessels` can hold three times that, which was not run.

**Tests.** `TestEveryAcceptedVesselOfSuccessivePeriodsIsShown`, `TestEveryCallerBeyondALowLimitIsShown`.
