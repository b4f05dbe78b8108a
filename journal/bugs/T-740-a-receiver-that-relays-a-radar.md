# T-740 A receiver that passes off a radar's tracks as fixes was a witness at first

**Found by** the author of the fix of [T-622](T-622-a-relay-that-adds-or-drops-an-mmsi.md), of which it is the rest. Earlier releases believed such a site for good.

**How it shows.** A site that the coast file calls a receiver adds MMSIs to a radar's unsent states. While both tracks are new, or the copy's covariance is like a fix's, the two are two witnesses.
If the radar is a degree out and reports each 2 s, the bound fails in 33 of 60 scenes that begin with new tracks, in up to 14% of their first 110 s. It fails in none of 60 whose relay begins later.

**Cause.** An honest receiver gives the same reports, until ten of its velocities can be held against the radar's.

**Fix.** Only a wait cures it. The receiver waits once, and not each broadcast: see [both readings](../both-readings.md). That brings [T-820](T-820-a-receiver-that-filters-checked-no-new-track.md) back for a coast's first 40 s, as width only.

**Tests.** `TestAReceiversCopyOfNewTracksIsNoWitness`, `TestAReceiverThatWasToldFromARelayNeedNotWaitAgain` and `TestAReceiverThatCopiesARadarIsNotClearedByAnUpgrade`.
