# T-740 A receiver that passes off a radar's tracks as fixes is a witness at first (open)

**Found by** the author of the fix of [T-622](T-622-a-relay-that-adds-or-drops-an-mmsi.md), of which it is the rest. Earlier releases believed such a site for good.

**How it shows.** A site that the coast file calls a receiver adds MMSIs to a radar's unsent states. While both tracks are new, or the copy's covariance is like a fix's, the two are two witnesses.
If the radar is a degree out and reports each 2 s, the bound fails in 33 of 60 scenes that begin with new tracks, in up to 14% of their first 110 s. It fails in none of 60 whose relay begins later.

**Cause.** An honest receiver gives the same reports, until ten of its velocities can be held against the radar's.

**Why it is left.** Only a wait would cure it, and every true broadcast would have to wait too: 102 s at a fix each 10 s, and 27 minutes for a moored ship. No radar would be checked meanwhile. That was tried only for receivers that filter ([T-820](T-820-a-receiver-that-filters-checked-no-new-track.md)).

**Test.** `TestAReceiversCopyOfNewTracksIsNoWitness` is marked as expected to fail.
