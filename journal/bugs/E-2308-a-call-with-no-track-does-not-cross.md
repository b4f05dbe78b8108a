# A call with no track does not cross IVEF (open)

**Found by** a review of the fix of E-1006, and shown in a test of two coasts.

**How it shows.** A DSC call from a vessel that is in no picture raises `distress` here, and nothing at the neighbour. A webhook carries it.

**Cause.** IVEF is written from pictures, and such a call is only an alert.

**To try.** Let the feed list open calls too, and write each located one as an object that is marked `only-call`. Those that came from the neighbour must be left out: see [E-2301](E-2301-E-2306-calls-between-two-coasts.md).

**Test.** `TestACallWithNoTrackReachesTheNeighbour`, which is expected to fail.
