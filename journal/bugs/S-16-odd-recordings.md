# S-16 Two odd recordings crashed `fuse`

**How it showed.** One that began at `time_ms` 1400 panicked in a step. One that added a site from a later second died with an index out of
range.

**Cause.** Second 0 was cut with no live step. A new site could take effect no sooner than the one before it in the list, so a guest's
reports came before their site.

**Fix.** No second before 1 is cut. Each site takes effect at its own second, since the fusion no longer numbers them in the list's order
([S-17](S-17-order-of-sites.md)).

**Cost.** The old program cannot take over from a handover in which a site that is still to take effect precedes one in force.

**Test.** `TestARecordingThatBeginsNearTimeZeroIsFused`, `TestASiteThatIsAddedFromALaterSecondCrashesNothing`.

**Attacked.** Recordings of four sectors began at eleven times from 0 to 10,500 ms, with a site added at time 0, and sites were added from later seconds in every sector. Nothing crashed
(`TestARecordingOfSeveralSectorsMayBeginAtAnyTimeNearZero`).
