# T-340 A receiver within its limits lost accepted vessels

**Found by** a tester of the fix of [K-21](K-21-a-receiver-overloads-its-sector.md), which caused it. No release had it.

**How it showed.** In `coastpic fuse`, one receiver reported 40,000 moored vessels just before a period of the limit ended, and 40,000 others and a distress beacon just after.
All 80,001 were accepted. The finals held 75,000, without the beacon.

**Cause.** The limit admits 50,000 MMSIs in each fixed six minutes, and a moored vessel is remembered for longer than that. So a receiver can hold the vessels of three periods.
The tracker's bound had room for one and a half.

**Fix.** A receiver's bound is computed from what the limit admits, callers included, and from how long a track is remembered. It holds 153,000 at the defaults.
The same input now shows all 80,001, with the beacon.

**Cost.** A receiver whose vessels all change in each period can again hold more than four cores show in time. Its picture is then late, which is better than a hidden vessel.

**What is left,** from reading: two older caps stand, 300,000 tracks and four times `vessels`. They are below three full periods if `vessels` is set over 99,000, or under 3,000 with a third as many callers beyond it.

**Test.** `TestEveryAcceptedVesselOfSuccessivePeriodsIsShown`.
