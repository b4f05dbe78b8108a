# W-871 Each cancellation raises another emergency for a namesake that the same site hears (a limit)

**Found by** an independent test of the fix of [W-861](W-861.md), which brought this part of [W-802](W-802.md) back.

**How it shows.** Two beacons with one MMSI lie 40 km apart. One cancels five times, and the other gets five emergencies. Nothing is hidden.

**Cause.** The input is that of one ship with a stale position that cancels and calls again.

**Why it stays.** A hidden call is worse than a needless alert.

**Now a limit.** [A cancellation cancels nothing](../cancellations.md), and either beacon may have sent it.

**Test.** `TestEachCancellationRaisesBothNamesakesAnewIfOneSiteHearsBoth`.
