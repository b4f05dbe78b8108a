# The watch took a manual track for a sensor's

**Found by** scripted trials of marks on the real programs.

**How it showed.** A manual track at the place where a boat had vanished kept `lost` from being raised (A-1009). Two near a meeting silenced `rendezvous`. One that drifted over a border was listed as lost (A-1012).

**Cause.** Manual tracks were in the grid that every rule searches for neighbours, and among the vessels that the watch misses.

**Fix.** The grid leaves them out, as do the two searches for a lost vessel's heir that do not use it. The watch keeps no loss of one.

**Tests.** `TestAManualTrackStandsInForNoVessel` and `TestAManualTrackThatDriftsOverABorderIsNotLost`.

**Cost.** A deleted manual track is no longer in `/v1/lost`.
