# R-10 The sizing left out a full record of alerts

**Found by** a review of the code.

**How it showed.** A sector's snapshots grew by 76 bytes for each ended alert, and the sizing measured two minutes.

**Cause.** Each stretch has a whole snapshot, so that it can be read by itself.

**Fix.** The guide states that cost, which is bounded, and its disks allow for it. To store the record once for several stretches would tie them together, and one damaged file would cost more than 15 s.

**Test.** None: the figure is arithmetic, and a full record has not been measured.

**Cost.** The smallest coast is told to buy 1.5 TB, where it was 0.5.
