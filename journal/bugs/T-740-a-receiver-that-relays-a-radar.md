# T-740 A receiver that passes off a radar's tracks as fixes is a witness at first (open)

**Found by** the fixer of [T-622](T-622-a-relay-that-adds-or-drops-an-mmsi.md), of which it is the rest. Earlier releases believed such a site for good.

**How it shows.** A site that the coast file calls a receiver adds MMSIs to a radar's unsent states. While their covariances are like a fix's, as a new filter's are, the two are two witnesses.
If the radar is a degree out, the bound fails in 23 of 120 scenes, for some seconds. Half of the 120 begin with new tracks.

**Cause.** An honest fix gives the same reports, until ten of its velocities can be held against the radar's.

**Why it is left.** Only a wait would cure it, and every true broadcast would have to wait too: 102 s at a fix each 10 s, and 27 minutes for a moored ship. No radar would be checked meanwhile. That was not tried.

**Test.** `TestAReceiversCopyOfNewTracksIsNoWitness` is marked as expected to fail.
