# S-34 In a harbour, a short outage changes an id without `was` (open)

**How it shows.** `faults --clusters 1 --seed 4305 --faults 5 --outages --scenario harbour` broke *an id stays, or is listed in was* 4 times in 91,760, in five outages of 16 to 30 s. Three were during an outage, and one 16 s after.
Without a network, an outage of 16 s in seed 1 of `harbour` did so 7 times in twelve tries, and the same run with no outage never did.
It is older than the fix of S-32: a02d113 did so 8 times in those tries, though never in one run of seed 4305.

**Cause.** Not traced. It lies in the tracker, since it needs no cluster. [S-26](S-26-ids-in-an-outage.md), [S-28](S-28-no-coasting-as-sites-fall-silent.md) and [S-32](S-32-ids-after-a-long-outage.md) mended other such cases.

**Tried.** Nothing yet.

**Test.** `TestIDsInAHarbourLastThroughAShortOutage` is expected to fail.
